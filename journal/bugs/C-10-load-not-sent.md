# C-10 A run passed although the tester left half of its load unsent, or nine tenths

Status: fixed.

The tester could drop half of the load by its own fault. And a worker that waited for a slow adapter counted as waiting for the store, for which there was no limit: a run passed with 8% of its load while the store idled.

The tester's allowance is now a fifth, for unsent load and for stalls. The 5 s that are always allowed remain. By itself that made many short runs on a busy machine invalid, so the controller now extends a load
to make up for the tester's shortfall, by up to a quarter or 5 s. That covers a stall, and not a tester that is always too slow.

For the adapter there were two options. Counting its time as the tester's needs to know how long it waited for the store, which a program does not say. Counting all of its time would make every run of a slow store invalid.
So there is a floor that blames nobody, `workload.min_rate`, which is read from the record alone and so also covers a driver that died. A run is invalid only if it is under the floor both while no fault was in force and in all,
since outages lower the one figure and a short sample the other. The default is a quarter, and the reason names the settings to change.

Tests: `as_root_an_adapter_that_sends_a_tenth_of_the_load_is_invalid` and `the_tester_may_leave_a_fifth_of_the_load_unsent_and_no_more`.

The cost: a plan that offers four times what its store can take must lower `rate` or `min_rate`. Plans have one more field.

That was not enough. With 12 workers that each wait 10 ms for the record and 2 ms for the store, 54% of the load was sent and the run passed, since the drivers attributed only 19% of the load to the tester.
A driver counted the workers that were waiting for the store at the moment that it dropped an operation, and one commit releases them all together. It now adds up the length of every wait, and asks whether the store took over half of
the workers' time in the last 100 ms. The group models sampled the waits for the record in the same way, and use the same sum. That costs two more readings of the clock and two locks for each operation.
The tests are `as_root_workers_that_mostly_wait_for_the_record_are_the_testers_shortfall` and `the_answer_follows_the_time_waited_and_not_the_moment_of_the_question`.

The extension could itself make a run invalid. It began 0.5 s before the 5 s were used up, and earlier still with counts that were a moment old. If the shortfall then went on, an 8 s load that had lost 4.5 s
became a 13 s load that had lost 7 s. The controller now asks the drivers again before it decides, and extends a load that is still within its allowance only if its rate so far would make it safe.
Test: `a_load_within_its_allowance_is_not_extended_until_it_is_over_it`.
