# Open bugs that have no test yet

Status: open.

| Effect | Case | Likely fix |
| --- | --- | --- |
| A wrong pass | `start_from` samples only keys that had no write with an unknown outcome. With few keys it samples none, and a release that drops all old data passes | Accept the final value or any unknown write's, and refuse an empty sample |
| A wrong pass | A hunt on a fleet can miss a failure from a lost machine's last 2 s | Record the failure in etcd as soon as the hunter sees it |
| A wrong pass | A pass needs only one checked restore, so a flaw in another may go unseen. Found by reading | |
| A wrong `invalid` | A hunt's short runs lack the sample that a latency limit needs, and may lack a checked restore | Only a hunt's first run should owe them |
| A wrong `invalid` | The last segment alone owes the whole sample of latencies | Add up the segments' samples |
| A wrong `invalid` | Restores excuse most of a segment that a host's kill cut short | Leave that time uncounted |
| A wrong `invalid` | Two of 17 correct runs in the trial of 24 runs at once | |
| A wrong `invalid` | `examples/nightly.toml` overloads five one-core tester machines | `multiplex = true` in its adapter held the rate |
| A refusal | `faultline export` exits with 2 for a run whose segments have different restores | |

`scripts/stores` expects `zookeeper-repair.toml` to pass, and it has twice given a violation. In the run that was read, a node with a corrupted snapshot loaded an empty one and the later logs, and served nulls. That points at ZooKeeper, but is not confirmed.
