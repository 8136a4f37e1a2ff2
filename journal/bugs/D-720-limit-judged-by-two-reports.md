# D-720 A correct store was blamed if a driver's report arrived while the nemesis was judging the one before

Status: fixed.

CI found it: `as_root_probes_that_are_cut_for_good_invent_nothing` once ended as a `store-failure`, with "no write of k0 succeeded within 30s". The record had about 40 successful writes of k0 in each second.

While a driver is absent, a wait for service goes on, and any write that another driver has in flight counts as waiting. Its limit begins when it was sent. But the nemesis asked for the key and for that time separately, and reports arrive on another thread.
If one came in between and named no key, the limit was taken to have begun with the wait, 52 s earlier. A delay of 60 ms between the two questions made that test fail in the same way.
Whether the failures could be chance, whether the store was asked, and whether it was silent were also each read from whatever report was the latest by then.

The nemesis now takes one snapshot of the reports, and asks every question about a missed limit of that. A snapshot shares the reports, which are copied only if another arrives while it lives.

Test: `a_write_that_is_in_flight_in_one_report_and_done_in_the_next_is_no_missed_limit` in `nemesis/tests/concurrent_reports`. It sends reports from a second thread, and failed 5 times of 5 without the fix. The other simulations have one thread, and could not show this.
