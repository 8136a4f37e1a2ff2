# D-61 A log passed although some of its topics refused every commit of offsets after a heal

Status: fixed.

After a restart, a third of the topics failed every commit for the remaining 12 s of the run, with `ready.heal` at 8 s, and the run passed. Sends and polls went on, so no [part of a group](M-3-read-only-shard.md) was waiting.
A driver did not track a failed commit, since a correct store refuses one after a rebalance, and a retry would have to wait for an assignment, which may take a whole session timeout.

There are now two checks. During the load, a group's offsets wait once 3 commits in a row have failed, and whichever member receives the next batch commits it. The wait ends at a success, or when the driver has run for a quarter of `ready.heal` and tried no commit.
So only a store that keeps delivering messages and refusing their commits reaches its limit, and one that assigns nothing does not.

That misses a topic that has retired or has no member. So after the last heal each group's member commits once it has received the markers, and the topic's final read is not finished until that succeeds.
A commit that keeps failing there is [a store failure](C-9-dead-queue.md). At first that commit was never in a transaction, so a retired topic that refused only those passed. With `transactions`, the member now commits in both ways.

The tests are `as_root_a_shard_that_refuses_every_commit_of_offsets_is_a_store_failure`, `as_root_a_topic_that_takes_commits_only_after_the_limit_is_a_store_failure`, `as_root_a_retired_topic_that_refuses_commits_is_a_store_failure`
and `as_root_a_retired_topic_that_refuses_commits_in_transactions_is_a_store_failure`.
The control is `as_root_a_rebalance_may_outlast_the_limit`.

Cost: one more call for each topic and group in the final reads, and with `transactions` one more round of reads. A group that has lost its members after 3 failed commits delays the next fault by up to a quarter of `ready.heal`.
