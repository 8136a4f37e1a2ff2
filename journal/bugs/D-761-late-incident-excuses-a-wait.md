# D-761 An incident late in the final reads can excuse a read that had missed its limit before it

Status: open.

A tester of [D-728's fix](D-728-incident-excuses-any-wait.md) found it. With a limit of 4 s, a key refused its final reads for 25 s, and a node's init was frozen from 16 s on. The run passed 4 times of 4. It needs a `tester.final_reads_timeout` that is longer than `store.ready.heal`.

The drivers report how long their slowest request waited, and not when. So the controller must allow for any wait that the incidents could account for, and the whole time between two of them.

One fix was tried and kept: the allowance before the first incident fell from 60 s to 10 s, unless the nemesis was replaced. The tester's wait is still within it.
What is left to try is for each driver to report and commit when every long wait began and ended, so that only its part within an outage is excused.

Test: `known_bug_d_761_an_incident_does_not_excuse_a_wait_that_began_four_limits_before_it` in `controller`. It shows the rule, and not a whole run.
