# KN-29 A failure was shown before two machines had saved it

Status: fixed.

- **Found by** a review of the known limits.
- **How it showed.** It was not seen in a run. After 5 s the status showed a violation anyway, and a restore of etcd could then lose it.
- **Cause.** The wait for the copies was bounded.
- **Fix.** A failure is shown only once it is saved. After 5 s the status says what it waits for.
- **Test.** `a_failure_can_be_judged_on_two_machines_before_any_status_shows_it`, with a slow standby.
- **Cost.** The live view shows no failure while the standby can't save one. The result and `--fail-fast` do not wait for that.
