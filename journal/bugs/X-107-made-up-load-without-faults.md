# X-107 The load that made up for a suspension had no faults

Status: fixed. The time for which faults are only held, while the load goes on, is still not made up.

- **Found by** an independent tester. A review had suspected it as R-107.
- **How it showed.** Three quarters of a queue's messages came after the last fault, and a store that loses one at each later restart passed.
- **Cause.** The nemesis's end left out settled reads and early drains, and the load's end did not.
- **Fix.** Both have one end, from [the account of the load's time](../account-of-time.md). The nemesis takes up the added time only once its hold is lifted.
- **Test.** `the_load_that_makes_up_for_a_suspension_has_faults` and `a_hold_stays_in_effect_while_the_loads_end_is_put_off`.
