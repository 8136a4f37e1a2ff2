# X-211 Idle time paid for unsent load and for what restores excuse

Status: fixed.

- **Found by** an independent tester. It covers X-506, and a review's R-101, R-113 and R-114.
- **How it showed.** A run that left half of its load unsent passed if it had an idle stretch. So did one whose restores excused 26.5 s of 30 s of writes (X-506). Suspended time could also count as a stall (R-113), or lower the rate without faults (R-114).
- **Cause.** No event recorded a suspension, so each rule divided by the load's whole span.
- **Fix.** Each rule, and `faultline-verify`, leaves out the suspensions of [the account of the load's time](../account-of-time.md). A record with no such events is judged as before.
- **Test.** `an_idle_stretch_does_not_pay_for_load_that_the_drivers_missed`, `the_requests_of_a_suspension_are_no_load` and the golden script `incidents/suspensions.txt`.
