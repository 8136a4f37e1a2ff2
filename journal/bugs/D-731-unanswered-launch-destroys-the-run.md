# D-731 If the replies to the controllers' launch were lost, the command destroyed the live run

Status: fixed.

A tester of the fleet found it. The user's link dropped for 38 s as the command started the controllers. The run went on and confirmed violations. The command then took the set-up for failed, requeued the claim, cleared the run's keys, and ended with "this process is fenced".

There were two causes. A launch with an unknown outcome counted as a failed one. And clearing a run's keys deleted the handle's cached receipts, so that no set-up could commit after one that had. Only the second kept the run from being repeated with its violations erased.

On a fleet, a launch that timed out or whose connection broke now counts as a start, and the command follows the run. `Coordinator::clear` forgets the handle's receipts.

The tests are `a_set_up_has_not_failed_if_a_controller_may_have_started` and `a_set_up_can_commit_after_an_earlier_one_was_cleared`.

The cost: if neither controller did start, the run ends with no pass after 15 s without a leader, and is not set up on other machines.
