# J-104 `valkey-replicas` showed no lost write

Status: disproved.

- **Found by** a run of `scripts/stores`. That run was a violation too, but only of stale reads.
- **What we saw.** Seeds 1 to 3 were all violations, with 5, 4 and 1 keys of `lost-write`, and 17, 4 and 2 of `stale-read`.
- **Why the kind varies.** A failover loses few writes, and a lost write that is soon overwritten is called a stale read. We infer that this happened to each loss of that run, whose folder was not kept. No verdict was wrong.
