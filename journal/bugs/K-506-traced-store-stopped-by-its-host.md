# K-506 A traced store that its host had stopped was blamed for hanging

Status: fixed.

Init looked for threads in the state `T`. Linux shows a traced one as `t`, as it does one that only waits for its tracer. So even with BPF, such a store was not resumed.

Linux refuses a tracer's requests for a thread that it has left in such a stop, which tells the two apart. The test is `as_root_a_traced_store_that_the_host_has_stopped_counts_as_paused`.
