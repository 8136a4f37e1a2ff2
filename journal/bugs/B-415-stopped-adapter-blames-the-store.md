# B-415 Stopped adapters got a quick store blamed for its latency

Status: fixed.

An independent test of the operator's features found it. The host stopped the adapter programs for 0.8 s, and a store that answered at once got a `store-failure`. Only a driver's own lag was left out of the limit.

The launcher looks at a program's processes every 25 ms, and tells the driver if one is stopped. The driver logs that as its own lag.
Watching whether the program reads its requests would need no launcher, but an adapter that waits for a stalled store reads none either, so that would hide the store's stalls.

The test is `a_stop_of_the_adapter_is_logged_as_a_lag` in the driver. A program that is starved of CPU time while its driver is not still adds to the latency.
