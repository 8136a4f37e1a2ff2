# D-473 A cancelled run passed

Status: fixed.

A tester of the fleet found it in two ways. `fleet cancel` was acknowledged during a set-up that then failed, and the run did its whole load on other machines and passed. And a cancel or a SIGTERM while the run was checked or saved was acknowledged, and the run passed.

A repeated set-up cleared the run's keys, the cancellation among them. The controller looked at that key only until the final reads had ended.

The keys are now cleared only on condition that the run is not cancelled, and otherwise the run ends there. Just before it reads the facts for its verdict, the controller writes a key that refuses later cancellations, on the same condition. So either the run is invalid, or whoever cancels it is told that it is too late, and `fleet cancel` then exits with 2.

Tests: `as_root_a_cancelled_run_is_not_set_up_again`, `a_run_that_is_cancelled_while_it_is_checked_is_no_pass`, `a_cancel_that_comes_after_the_verdict_says_so` and `the_first_of_a_cancellation_and_a_verdict_stands`.
The first once killed an agent before the run had its machines, and so needed the grant to come within that agent's lease of 10 s. It now kills one after the grant, and passes with a stall of 12 s there.

Cost: one more transaction for each run. A run that is interrupted while it is checked is now invalid, although its pass would have been earned.
