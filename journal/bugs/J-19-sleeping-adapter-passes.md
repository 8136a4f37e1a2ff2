# J-19 A run passes with a quarter of its load if its adapter sleeps

Status: open.

A review of the journal found it. A driver can't tell an adapter that sleeps from a slow store, so only `workload.min_rate` limits what is dropped. The headline gives the rate.

No fix has been tried since [A-8](A-8-saturated-adapter-passes.md). The packets between the program and the store would show who is waiting, for a client that sends one request at a time on a connection.
Counting each connection's bytes with `sock_diag` was considered, and not built, since `tcp_info` does not give that order:

- Its times of the last send and the last receipt are in jiffies, of 1 to 10 ms. A sleeping adapter sends, is answered, and waits. The client of a slow store is answered, sends, and waits. Both pairs fall in one jiffy.
- Both move the same bytes at the same rate, so counters that are sampled agree too.
- "Requests are waiting and nothing has been sent" is sound for neither: a pool that waits for a slow store's reply looks so, and one that sleeps after each reply does not.

A rule on those would make runs of slow, correct stores `invalid`. What could decide it is the time of each packet, from a capture or BPF in the clients' namespace, or a control request through a second copy of the program.

`as_root_known_bug_j_19_the_load_that_a_sleeping_adapter_drops_is_the_testers_shortfall` is expected to fail.
