# C-10 A run passed although half of its load was not sent, or nine tenths

Status: fixed.

The tester could drop half of the load by its own fault. And a worker that waited for a slow adapter counted as waiting for the store, for which there was no limit: a run passed with 8% of its load while the store idled.

The tester's allowance is now a fifth, for unsent load and for stalls. The 5 s that are always allowed remain. By itself that made many short runs on a busy machine invalid, so the controller now extends a load
to make up for the tester's shortfall, by up to a quarter or 5 s. That covers a stall, and not a tester that is always too slow.

For the adapter there were two options. Counting its time as the tester's needs to know how long it waited for the store, which a program does not say. Counting all of its time would make every run of a slow store invalid.
So there is a floor that blames nobody, `workload.min_rate`, which is read from the record alone and so also covers a driver that died. A run is invalid only if it is under the floor both while no fault was in force and in all,
since outages lower the one figure and a short sample the other. The default is a quarter, and the reason names the settings to change.

Tests: `as_root_an_adapter_that_sends_a_tenth_of_the_load_is_invalid` and `the_tester_may_leave_a_fifth_of_the_load_unsent_and_no_more`.

The cost: a plan that offers four times what its store can take must lower `rate` or `min_rate`. Plans have one more field.
