# Hunts of current releases

Each store was [hunted](../docs/guides/hunt.md) once, for an hour on one 8-core machine, with its stock plan `examples/STORE-hunt.toml` and `--seed 1`, at commit `9b5bbfb`.
Runs lasted 60 s, four at a time. Kafka's lasted 5 minutes, two at a time, and RabbitMQ's 3 minutes, three at a time. The table leaves out 5 runs that had not ended after 61 minutes.

| Release | Runs | Operations | Confirmed faults | Pass | Violation | Store failure | Invalid |
| --- | --- | --- | --- | --- | --- | --- | --- |
| etcd 3.7.5 | 210 | 11,268,665 | 19,052 | 200 | 0 | 2 | 8 |
| Kafka 4.4.0 | 27 | 2,384,123 | 1,947 | 15 | 11 | 1 | 0 |
| NATS 2.15.4 | 140 | 3,888,513 | 1,801 | 82 | 30 | 22 | 6 |
| RabbitMQ 3.10.8 | 36 | 2,079,366 | 597 | 17 | 0 | 18 | 1 |
| Redis 8.10.2, one server | 227 | 8,985,489 | 11,180 | 227 | 0 | 0 | 0 |
| ZooKeeper 3.9.6 | 129 | 3,322,706 | 4,046 | 69 | 15 | 45 | 0 |

**RabbitMQ 3.10.8 is not a current release:** it is Debian 12's, from 2022. ZooKeeper 3.9.7 exists, and was not hunted. NATS 2.15.4 needs Go 1.27 to build, so the plans name 2.15.3.

| Store | Failure | Runs | Status |
| --- | --- | --- | --- |
| etcd | [A member can't start after one failed write](../examples/findings.md#etcd-cant-start-after-one-failed-write) | 2 | No report of the cause found |
| Kafka | [A broker loses its index of aborted transactions](../examples/findings.md#kafka-loses-its-index-of-aborted-transactions) | 3 | No report found |
| Kafka | [A transaction's marker is skipped](../examples/findings.md#kafka-skips-a-transactions-marker) | 6 | KAFKA-20734 |
| Kafka | [Replicas stay out of sync after the clock is set back](../examples/findings.md#kafka-stalls-after-its-clock-is-set-back) | 1 | Not reproduced |
| NATS | [A deposed leader answers reads](../examples/findings.md#a-deposed-nats-leader-answers-reads) | 19 | Described in pull request 7146 |
| NATS | [A deposed leader takes minutes to catch up](../examples/findings.md#a-deposed-nats-leader-takes-minutes-to-catch-up) | 22 | No report found |
| NATS | [One damaged disk loses acknowledged writes](../examples/findings.md#nats-loses-writes-with-one-damaged-disk) | 10 | Matches issues 7549 and 7567 |
| RabbitMQ | [A new queue is lost at a crash](../examples/findings.md#rabbitmq-loses-a-new-queue) | 13 | Fixed in Ra by pull request 443 |
| RabbitMQ | [A node can't start after a power loss](../examples/findings.md#rabbitmq-cant-start-after-a-power-loss) | 5 | Old release; not searched for |
| ZooKeeper | [A new leader destroys its only snapshot](../examples/findings.md#a-zookeeper-leader-overwrites-its-only-snapshot) | 1 | No report found |
| ZooKeeper | [A failed write leaves a gap in the log](../examples/findings.md#zookeeper-loses-writes-after-a-failed-write) | 3 | Matches ZOOKEEPER-4882 |
| ZooKeeper | [A server can't start after a crash](../examples/findings.md#zookeeper-cant-start-after-a-crash) | 45 | Four kinds, one of them known |

A hunt keeps the logs of only the first three runs with each signature. We assigned the later runs of NATS, RabbitMQ and ZooKeeper's failures to start by their results alone. **2 of Kafka's violations,
1 of NATS's and 11 of ZooKeeper's have no logs and are not assigned.** All 11 of Kafka's runs with transactions were violations, and none of the other 16. The minimal plans were written by hand from the logs.
`faultline shrink` was tried on one run of ZooKeeper, on two cores: in 7 minutes it went from 20 steps to 8, where 2 are enough.

We found no false violation in the runs whose logs we read. The hunts did show these defects in Faultline:

| Defect | Runs | Now |
| --- | --- | --- |
| The watch workload compacted updates that no watch had delivered, which made runs of etcd `invalid` | 8 | [Fixed](watches.md#compaction-can-hide-anything) |
| The NATS adapter called a bucket ready while its servers refused reads, which made runs `invalid` | 4 | Fixed |
| A transfer of leadership was drawn for one etcd member, and could not be confirmed | 1, in a later hunt | Fixed |
| Warnings were quoted as the cause of a crash, so one failure of ZooKeeper had four signatures | | Fixed |
| A stale read from a deposed NATS leader was also called a lost write | 3 | Fixed for 1 of the 2 runs that we could check again |
| A queue that did not answer the drain made a run `invalid`, and not a store failure | 1 | [Fixed](bugs/C-9-dead-queue.md) |

NATS's other 2 invalid runs ended with a node that did not come back, which is [no store failure](../docs/reference/verdicts.md#store-failures) if its disk was damaged. We did not read their logs.
