# J-66 A driver's clock that strays and returns between two exchanges can give a false violation

Status: cannot be fixed.

A review of the journal listed what [R-8](R-8-clock-stalls-and-catches-up.md) had left. Take a read that is stale by 10 ms on a sound clock, and a correct read whose driver's monotonic clock ran 10 ms ahead and came back before the next exchange.
Every timestamp and every exchange is the same in both. So no rule can blame the first and spare the second, and to spare both would give up every violation shorter than the time between exchanges.

If any exchange of the run catches any clock doing so, every violation must hold with causal bounds alone. `a_clock_that_was_caught_stalling_convicts_nobody_when_it_stalls_between_two_exchanges` tests that.

An independent review agreed for today's record, and suggested that a driver could record a second clock, and distrust itself when the two disagree. That is untried. It would catch a fault of one of Linux's clocks, and none of the counter that they share.
