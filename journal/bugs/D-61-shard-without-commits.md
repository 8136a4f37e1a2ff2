# D-61 A log passes although some of its topics refuse every commit of offsets after a heal

Status: open.

After a restart, a third of the topics failed every commit for the remaining 12 s of the run, with `ready.heal` at 8 s, and the run passed. Sends and polls went on, so no [part of a group](M-3-read-only-shard.md) was waiting.

A driver does not track a failed commit, since a correct store refuses a member's commit after a rebalance. A retry would have to join the group and be assigned a partition, which in a correct store may take a member's whole
session timeout, and `ready.heal` does not allow for that. A commit by each group's member in the final read would at least make such a run `invalid`. Neither has been tried.

The test is `as_root_known_bug_d_61_a_shard_that_refuses_every_commit_of_offsets_is_a_store_failure`.
