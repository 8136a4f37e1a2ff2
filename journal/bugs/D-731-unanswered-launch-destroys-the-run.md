# D-731 If the replies to the controllers' launch were lost, the command destroyed the live run

Status: fixed.

A tester of the fleet found it. The user's link dropped for 38 s as the command started the controllers. The run went on and confirmed violations. The command then took the set-up for failed, requeued the claim, cleared the run's keys, and ended with "this process is fenced".

There were two causes. A launch with an unknown outcome counted as a failed one. And clearing a run's keys deleted the handle's cached receipts, so that no set-up could commit after one that had. Only the second kept the run from being repeated with its violations erased.

On a fleet, a launch that timed out or whose connection broke now counts as a start, and the command follows the run. Each set-up has a new handle on the run's keys. A first attempt made `Coordinator::clear` forget its receipts, but the store's specification wants a write after a clearing to be fenced.

The test is `a_set_up_has_not_failed_if_a_controller_may_have_started`. No test covers the new handle.

The cost: if neither controller did start, the run ends with no pass after 15 s without a leader, and is not set up on other machines.

A tester of the fix showed that Ctrl-C during such a launch still cleared the run's keys, and said that it had not begun. If the run's spec is committed, an interrupt now frees the machines, keeps the keys and the listing, and says how to attach.
The test is `an_interrupted_launch_keeps_the_keys_of_a_run_that_may_have_begun`, which covers that decision alone.
A second interrupt while the fleet is unreachable still says that the run had not begun. Its keys and its listing stay.
