# J-93 A second interrupt said that no run began, although one may have

Status: fixed.

A review of the journal listed it. After an interrupt during the start, the command asks the fleet whether the controllers were launched. If the fleet was silent and the user interrupted again, it fell through to "interrupted before the run began", and a run could go on unseen.

It now says that the fleet has not answered, and gives the run's id and the commands that list and cancel it.

Test: `as_root_an_interrupt_does_not_say_that_no_run_began_if_the_fleet_has_not_said_so`, in `e2e/tests/fleet/endings.rs`.

Cost: the command then exits with 70, and not with 2.
