# Y-712 An adapter that the host has stopped is taken to hang

Status: fixed.

- **Found by** `as_root_a_correct_store_passes_although_the_host_ends_its_adapters`, on four cores with about 25 threads ready for each.
- **How it shows.** A correct store is `invalid`: "the adapter's program left an operation unanswered for 11s".
- **Cause.** Inferred from the code and the logs. The launcher replaced a stopped program after 80 waits of 25 ms, and on such a machine those outlast the driver's own limit for a hang.
- **Fix.** It looks every 250 ms by the clock, so eight wake-ups are enough. A freeze of the whole tester still counts as one.
- **Tests.** That test, which then passed three times of three on such cores. None fails for certain without the fix.
