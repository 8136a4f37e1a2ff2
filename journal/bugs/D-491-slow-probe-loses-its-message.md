# D-491 An action whose probe failed slowly was reported as having no answer

Status: fixed.

`an_action_whose_probe_sees_nothing_makes_the_run_invalid` found it, by failing once on saturated cores. The run was rightly invalid, but its reason lacked what the probe had printed.
An attempt probes five times, and if it ran out of time first, the earlier failures were forgotten.

The reason now has the last of them. The test is `what_a_slow_probe_said_is_reported_although_the_attempt_ran_out_of_time` in `nemesis/tests/actions`.
