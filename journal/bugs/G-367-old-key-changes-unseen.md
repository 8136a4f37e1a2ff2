# G-367 An old key of a saved disk could change unseen, and a lost one was called corrupt

Status: open.

The fix of J-1 left both. A driver records every allowed answer as no value, so the checker can't tell them apart. A release could apply an unanswered write and undo it again, and pass.

**Fixed:** a lost key is a `lost-write`. And `keys.json` says which value the final read found, and how many deletes had no answer. A write takes effect once, so each driver refuses a value that it has seen replaced, by its own clock.
Every driver makes the final reads of each key that may change. The tests are `an_old_key_never_returns_to_a_value_that_it_has_left` and `a_run_starts_from_saved_disks_and_finds_a_release_that_drops_their_data`. Both failed before the fix.

**Open:** a return is missed if one driver sees the key leave a value, and only another sees it back there. That takes a replaced driver, or a key that changes again before the final reads. `known_bug_g_367_an_old_key_never_returns_to_a_value_that_another_driver_saw_it_leave` shows it.
For the same reason, a run that saves its disks again hands on the old keys' allowed values as it got them.

The whole fix is to put the earlier run's unanswered writes in the record, so that the checker orders all reads. A recorded write's value is its operation's id, and each recorded start is a request that was sent, so that needs a new kind of entry in the record, the verifier and the exports. It was not attempted.
