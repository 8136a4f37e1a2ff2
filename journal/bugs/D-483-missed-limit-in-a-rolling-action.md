# D-483 A limit that was missed in the middle of a rolling upgrade was retried away

Status: fixed.

A tester of the faults found it. With `ready.heal = "4s"`, n2 took 7 s to start on its new build, once. An upgrade of n1 and n2 was a store failure, and one of n1, n2 and n3 passed.
The missed wait between two nodes only left the action unconfirmed. The recovery began a fresh limit, and the retry met a node that had migrated already.

Such a wait now lasts for `ready.heal` from the heal of the episode's other faults, and a miss is judged as in a recovery. It is a store failure, or makes the run `invalid` if the store may be blameless or answers just after the limit.

The test is `a_limit_that_is_missed_between_two_nodes_of_a_rolling_restart_is_a_store_failure`, in `nemesis/tests/actions`.

The action is still only retried if another fault is in force when the wait ends, or if a disk fault of the same episode has earned a node a restart. That is no wrong answer: a correct store may be unready for as long as either lasts, so it has missed no limit,
and the recovery that follows gives it one. An optional script's `within` is no limit of the store's either.

A second tester found that the run still passed if the nemesis was lost during that wait. The wait was not noted in the coordination store, so the successor began a fresh limit.
It is now noted as a recovery's is, for as long as a limit is due, and a step withdraws the note before it injects another fault. That costs two writes for each wait.
The test is `a_successor_does_not_renew_the_limit_between_two_nodes_of_a_rolling_restart`.

A review of the code found two more ways to pass.

A wait while a spare was present was not noted, since a successor changed the members before it waited. It is noted now, and a successor finishes it before it removes the spare. A miss makes the run `invalid`, as it does with no failover.
The test is `a_successor_does_not_renew_the_limit_while_a_spare_is_present`. No limit is due while a member is missing: an action changes one member, and is a fault in force for every other step.

And a disk fault of any earlier episode lifted the limit, for as long as its node was not restarted. As in a recovery, a miss now makes the run `invalid` then.
The test is `a_disk_error_of_an_earlier_episode_does_not_lift_the_limit_of_a_rolling_restart`.
