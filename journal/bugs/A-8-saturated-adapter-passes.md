# A-8 A saturated adapter sent a fraction of the load, and the run passed

Status: fixed.

An adapter program that was short of CPU time reached a median of 117 of 1,500 op/s. Its workers counted as waiting for the store, the mean was over `min_rate`, and the headline was a plain pass.

| Option | Assessment |
| --- | --- |
| Time a request that the program answers without the store | The protocol has none, and under a global lock one round trip understates a request's many |
| Ask the kernel which connections await a reply | Says nothing of a client that shares one connection among its requests |
| Count a program as busy while any thread is runnable | On a starved host every program is, so a slow store's runs would turn invalid |
| **Count a program as busy while one of its processes uses 85% of a core** | Chosen. The launcher measures it every 250 ms, since the driver can't see into the program's namespace |

None of the first three was built. What is dropped while the program or the driver's own thread is busy is now the tester's shortfall, so a load that loses over a fifth to it is invalid.
An adapter that sleeps still looks like a slow store. So the headline of any pass now gives the median rate, if that is over 10% short.

The cost: a program that can use several cores counts as busy at one. That matters only while load is dropped, and more drivers end it.

Tests: `as_root_the_load_that_a_saturated_adapter_drops_is_the_testers_shortfall` and `as_root_a_pass_of_a_slow_store_gives_the_rate_that_was_tested_in_its_headline`.
