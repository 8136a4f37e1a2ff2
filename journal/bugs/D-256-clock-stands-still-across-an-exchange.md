# D-256 A driver's clock that stood still across an exchange got a correct store a violation

Status: fixed.

One driver's clock stood still for 200 ms once a second, and then caught up. Three runs of three reported that a correct store had returned a value before it was written. With stalls of 20 ms it showed in one `faultline check` of seven.

[R-8](R-8-clock-stalls-and-catches-up.md) falls back on causal bounds, which place a reading between the stamps of the exchanges around it. During a stall an operation and an exchange have the same reading, and the operation was taken to begin
after an exchange that it had preceded. The record rounds an operation's times outwards to microseconds, which broke the tie unless the clock stood at a whole microsecond. A clock with no finer resolution always does.

A process's readings now rise by at least 1 ns each, so they keep their true order. They were already taken under one lock.

Test: `causal_bounds_hold_when_a_clock_stands_still` in `clock/src/local.rs`.
