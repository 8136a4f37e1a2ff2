# X-216 A correct store got a lost write while the tester ran its clock slow

Status: fixed.

- **Found by** an independent tester. A store that shows each write after 3.8 s, with `converges_within = "4s"`, got a violation after a clock that had run 10% fast.
- **Cause.** The heal of a fast clock runs it slow until it has paid back its lead. The time to settle was true time.
- **Fix.** The controller tells the drivers of any slew that is under way, and they wait for that time by the slowest clock. With no slew nothing changes.
- **Tests.** `the_time_is_by_a_clock_that_runs_slow_for_as_long_as_it_does` and `a_slew_is_known_until_it_has_paid_back_its_lead`.
- **Cost and limits.** Settled reads come up to a ninth later after a gentle slew, and up to twice as late after a steep one. A check's `settle` and `max_staleness` are still in true time.
