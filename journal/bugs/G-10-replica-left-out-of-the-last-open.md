# G-10 A log's replica was never read if the last `open` left it out

Status: fixed.

- **Found by** an independent test of the core.
- **How it showed.** A node restarted without its old topics, and the adapter stopped naming it as their replica. The run passed 2 times of 2.
- **Cause.** The final polls were complete if they covered the replicas of any one `open`.
- **Fix.** The checker counts the topics in which a partition ends with fewer replicas than it began with, and such a topic makes the run `invalid`. No rule of the model is broken, since the replica may still be catching up. The driver waits half of `final_reads_timeout` for an adapter to name it again.
- **Rejected.** Polling every replica that was ever named. A correct store may move a replica to another node.
- **Limit.** The rule is off in a run that changed its members or lost a node for good, where a partition rightly shrinks.
- **Tests.** `a_replica_may_move_but_is_missed_if_none_takes_its_place` in `checker/src/log/tests.rs`, and `as_root_a_replica_that_the_last_open_leaves_out_is_missed` in `e2e/tests/cheats/final_reads.rs`.
- **Cost.** That wait, only while a replica is missing.
