# J-19 A run passes with a quarter of its load if its adapter sleeps

Status: open.

A review of the journal found it. A driver can't tell an adapter that sleeps from a slow store, so only `workload.min_rate` limits what is dropped. The headline gives the rate.

No fix has been tried since [A-8](A-8-saturated-adapter-passes.md). The packets between the program and the store would show who is waiting, for a client that sends one request at a time on a connection.
`as_root_known_bug_j_19_the_load_that_a_sleeping_adapter_drops_is_the_testers_shortfall` is expected to fail.
