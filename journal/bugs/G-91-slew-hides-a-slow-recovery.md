# G-91 A slew hid a slow recovery

Status: fixed.

An independent test of the verdict's fixes found it. A recovery of 5 s passed a limit of 2 s if a clock had run 1% fast for 6 s: the fix of B-704 waited out the whole slew before any limit began.

The wait is at most `limit * p / (100 - p)`, and the verdict leaves the slew out of the timed requests. The tests are `a_slew_delays_a_recovery_limit_by_no_more_than_it_can_cost` and the golden "Requests are not timed while a clock pays back its lead".
The allowance is for the whole store, so after +50% a node with a true clock also has up to twice its limit.
