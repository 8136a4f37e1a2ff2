# G-62 With `compact = false`, a watch could drop an update that timed out

Status: fixed.

- **Found by** an independent test of the fixes of the models.
- **How it showed.** A store applied timed-out updates and dropped their events. It passed if they only deleted, and with `compact = false` whatever they did.
- **Cause.** Rule 10 took only the values that a read had. And a plan with no compactions made no reads, since its adapter need not answer them.
- **Fix.** Rule 10 covers a delete that a read shows. Each final read asks for the group's keys under any plan, and goes on if that fails.
- **Tests.** `an_unknown_update_that_a_read_shows_owes_its_events`, and `as_root_a_watch_owes_an_unknown_update_without_compactions_too_and_reads_stay_optional`, whose store passed before the fix.
- **Cost.** An adapter with no `watch-read` has one failed call for each final read. Through such an adapter nothing can show that an unknown update took effect.
