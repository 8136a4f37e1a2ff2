# Revisions, and reads that may lag

## Revisions

etcd 3.5.5 can apply entries twice after a defragmentation and a kill (its issue 14685). The members then hold the same values under different revisions, and such runs passed.

| Option | For | Against |
| --- | --- | --- |
| Make the revision part of the register's state, and look for one order that fits both | Exact | The search, the live window's cut and the shrinking of witnesses would all change, for every store |
| Compare store revisions across keys | Sees two keys that share a revision | A witness would span keys, and the keys are divided among checkers |
| **Rules about two operations of one key, apart from the search** | No search, a witness of two operations, and about one operation of memory a key | Misses a contradiction that needs three operations, or two keys |

We first meant to record only the store's revision. But a member that is one ahead is then seen only if it answers just before another does, with no write in between.
The key's revision shows it whenever one value is read from both, so both are recorded. They are boxed, and `HostId` was given a niche, so an operation is still 112 bytes.

With a loop that defragments each member twice a second, and drawn kills, 3.5.5 had its first witness after 10 s, and 131 keys had one when the run stopped. Without that loop it passed two runs of
60 s of actions and kills alone, so whether a hunt finds it depends on how often a kill is drawn just after a defragmentation.
Ten runs of `etcd-hunt.toml` with three members did not provoke it: seven passed, and three ended in failures to start. One run of that plan on 3.5.2 had a witness after 46 s,
with conflicting revisions on 70 keys and a stale read on one. 3.7.4 passed under that plan and under the loop, once each.

## Weak reads

| Option | Against |
| --- | --- |
| Keep the `register` model, and take a weak read to have begun before everything | A read may be arbitrarily old, so no value of a long-lived key could be forgotten. A session's order is no interval order, so the search can't express it. The driver's pool gives reads and writes different connections, so it has no sessions |
| Number the versions by the store's revisions | Leaves out the stores that return none |
| **A model of its own: short-lived keys, written only by `cas` or `append`** | Leaves out the stores that have only blind writes |

With only conditional writes the order of versions is known, one pass decides a key, and an acknowledged write that is lost shows as two swaps from one value. No linearizable read is needed, even at the end.

Two things had to change in the driver. A call on a connection that had closed used to reconnect silently, which would have put a new session's stale read in the old session. And each call waited
`workers / rate` seconds for its turn, 100 ms by default, which is longer than most replicas lag, so the calls after a step's first are urgent.

The first witnesses were minimal and confusing: for two swaps from one value, shrinking often kept a later swap that depended on one of them. It now starts from the operations that broke the rule.

We expected ZooKeeper 3.8.0 to pass at the session level. Its first run [lost acknowledged writes](../examples/findings.md#zookeeper-loses-writes-when-a-follower-is-killed-while-it-catches-up). The plan keeps its faults and seeds, and runs 3.9.4.

## Against brute force

`CASES=1000000 cargo test --workspace --test differential -- revisions weak_reads` agreed on every case, as did the verifier: 477,785 were illegal for revisions, and 448,121 for weak reads.
