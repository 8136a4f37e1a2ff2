# R-4 Ten seconds of a driver's operations escaped the skew limit, and stale reads passed

Status: fixed.

A driver that loses its link to the reference goes on sending for 10 s. If it then gives up or dies, no exchange ever bounds those operations. They were widened over the whole outage with a skew of 0,
so the skew limit never saw them, and about 120 reads that were stale by up to 5 s passed with a note.

A stream's summary now says for how long its driver sent such operations, by its own clock, in steps of 0.1 s so that a freeze does not count. Over 1 s and `skew_limit` together, the run is invalid.

Stopping the driver after 1 s was the alternative. It would stall the whole load at every failover of the reference, which takes about 3 s and is harmless.
The cost of the choice is that a run is invalid if a driver dies over a second into such a failover, which is two failures at once. [One stalled agent](D-20-stalled-agent-leaves-operations-untimed.md) did the same, until its driver learned to pause.

Test: `a_run_is_invalid_if_a_driver_went_on_for_seconds_after_its_last_exchange` in `analysis/tests/clocks.rs`.

The first fix also counted requests that were sent before the last exchange and answered after it. So the loss of one driver just after a heal could make a run invalid. Those no longer count.
Test: `late_replies_to_earlier_requests_do_not_count_as_sending_after_the_last_exchange` in `record/tests/record/timing.rs`.
