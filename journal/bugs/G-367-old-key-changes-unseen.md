# G-367 An old key of a saved disk could change unseen, and a lost one was called corrupt

Status: fixed.

The fix of J-1 left both. A driver records every allowed answer as no value, so the checker can't tell them apart. A release could apply an unanswered write and undo it again, and pass.

**Fixed:** a lost key is a `lost-write`. And `keys.json` says which value the final read found, and how many deletes had no answer. A write takes effect once, so each driver refuses a value that it has seen replaced, by its own clock.
Every driver makes the final reads of each key that may change. The tests are `an_old_key_never_returns_to_a_value_that_it_has_left` and `a_run_starts_from_saved_disks_and_finds_a_release_that_drops_their_data`. Both failed before the fix.

That still missed a return if one driver saw the key leave a value, and only another saw it back there. And a run that saved its disks again handed on the old keys' allowed values as it got them.

**Fixed since:** only one driver slot reads such a key during the load, and only one driver in each round of final reads. A driver logs each value that it sees arrive or leave (`OldKeyHeld`), and reads those events before its load and before its final reads.
An event that has been read precedes every later read, so no clocks are compared. A run that saves its disks leaves the replaced values out of the list.
The tests are `an_old_key_never_returns_to_a_value_that_another_driver_saw_it_leave` and `the_next_run_allows_no_value_that_this_one_saw_replaced`.

To put the earlier run's unanswered writes in the record would let the checker order all reads. A recorded write's value is its operation's id, and each recorded start is a request that was sent, so that needs a new kind of entry in the record, the verifier and the exports. It was not built.

Cost: a new kind of event, at most twice for each allowed value and driver. A change that a driver saw in the moment before it was killed may not be logged, and then counts as unread.
