# J-19 A run passes with a quarter of its load if its adapter sleeps

Status: fixed.

A review of the journal found it. A driver could not tell an adapter that sleeps from a slow store, so only `workload.min_rate` limited what was dropped. [A-8](A-8-saturated-adapter-passes.md) covers one that computes.

Under load the two look the same. A sleeping adapter sends, is answered, and waits. The client of a slow store is answered, sends, and waits. Both move the same bytes at the same rate.

| Option | Assessment |
| --- | --- |
| Each connection's `tcp_info` under load | Its times are in jiffies, of 1 to 10 ms, and both pairs of events fall in one. Not built |
| The time of each packet under load | A driver may not open a packet socket. And a client that shares one connection among its requests shows a steady stream both ways, whoever is slow. Not built |
| A request that the program answers alone, or a second copy of the program | The first need not meet the sleep, and the second sleeps as well. Not built |
| **Watch the network's counters during a few calls that are alone in flight** | Chosen (`driver/src/health/adapter_delay.rs`). It needs no knowledge of the protocol or of the client's connections |

If a driver sent under 90% of its rate through a program, its first 3 to 6 calls after the load go one at a time. If 4 of them spend 10 ms and half of their time before their first segment or after their last, the driver logs that.
The run then needs 80% of its rate while no fault is in force, as for any shortfall of the tester's. Measuring after the load disturbs no probe, and costs nothing in a run that kept its rate.
The store's limit runs for the requests that wait meanwhile, so a call that lasts an eighth of `ready.heal` ends the measurement.

Tests: `driver/tests/driver/adapter_delay.rs`, `as_root_the_load_that_a_sleeping_adapter_drops_is_the_testers_shortfall`, and for a slow store `as_root_a_pass_of_a_slow_store_gives_the_rate_that_was_tested_in_its_headline`.

It misses an adapter that sleeps only in writes, only between two round trips of one call, only under load or for longer than that eighth, and one that does not use TCP. `workload.min_rate` still limits those.
