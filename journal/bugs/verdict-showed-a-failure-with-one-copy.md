# The verdict showed a violation that only one machine had

Status: fixed for a standby that answers within 5 s of the verdict.

- **Found by** the controller's simulation, with seed 14 of `a_failure_can_be_judged_on_two_machines_before_any_status_shows_it`, which the suite does not run. Another change then moved the case to seed 0.
- **Cause.** The status counts a failure only once two machines have saved it. The verdict's own count and headline did not wait, although the standby's copy was overdue.
- **Fix.** If a copy is overdue, the verdict waits up to 5 s for it. After that the result is shown, since the standby may be gone for good.
- **Test.** That one, unchanged.
- **Cost.** Up to 5 s, in a run that has a failure and a standby that is late.
