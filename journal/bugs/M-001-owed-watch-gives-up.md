# M-001 A correct store whose watches lag by 3 s was `invalid` by chance

Status: fixed.

- **Found by** one failure of `as_root_watches_may_lag_by_seconds`: "no watch from now delivered an event until the load was paused, twice in a row".
- **Cause.** An owed watch was polled for 2.6 s. After that it ended with its group, which under load retires within the lag unless it is one of the long ones.
- **Fix.** One worker of each driver goes on polling its owed watch for a quarter of `store.ready.heal`.
- **Test.** `as_root_watches_may_lag_for_longer_than_a_group_lasts`.
