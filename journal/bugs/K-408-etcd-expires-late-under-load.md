# K-408 etcd gets `late-expiry` under a heavy `ttl` load

Status: not a bug of Faultline.

etcd revokes at most 1,000 leases a second, and the adapter takes one for each write. The suspicion was that this blames a correct store.

One etcd 3.6.9 node, with a `ttl` of 2 s, the default `max_lateness` of 1 s and no faults, on four cores:

| Workers | Acknowledged writes | Verdict |
| ---: | ---: | --- |
| 200 | 6,476 in 15 s | Pass |
| 1,500 | 17,064 in 21 s | `late-expiry` on 1,517 of 1,605 keys |

The second run reached half of its rate, so a shortage of CPU time was not told apart from etcd's limit. Either way linearizable reads returned values later than the plan says that they may, and any client would have seen the same. So the verdict is right, and the adapter's page gives the limit.

Revoking the lease of an overwritten value would shorten etcd's queue by at most the quarter of writes that were overwritten unread. It was not built, since it changes what the store is asked to do.
