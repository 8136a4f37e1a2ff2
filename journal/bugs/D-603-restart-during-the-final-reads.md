# D-603 A run passed although a restart during the final reads lost a key that had been read already

Status: fixed.

A review of the code found it. A node may be restarted during the final reads: after an exit that the plan expects, an outage of its machine, or an error of its disk. The controller asked only for the keys that had had no final read since the last heal.
So a store that exited as expected after 200 final reads, and forgot one of those keys, passed.

The nemesis now says when it last started a node, in its answer to the request for exits that follows the final reads. The controller reads the keys whose final read began before that again.
A nemesis that has taken over does not know what its predecessor started, and gives the time at which it took over. Queues are not drained again, since a drained queue holds nothing to lose.

The test is `as_root_a_key_that_a_restart_loses_after_its_final_read_is_read_again`, with `as_root_a_store_may_be_restarted_during_the_final_reads` as a control.

Cost: the final reads may take up to three times as long. A store may be expected to stop at any rate, so a restart during the third pass is followed by no read, and makes the run `invalid` ([D-700](D-700-restart-during-the-third-pass.md)).
