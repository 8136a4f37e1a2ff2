# K-102 A lag of the tester could hide that the store missed its latency

Status: fixed.

- **Found by** a test that passed a slow store in 4 runs of 13 on overloaded cores. It was eased, and later restored with a narrower excuse.
- **Cause.** A slow request was left out if a lag was long enough to explain it, although the store may have been slow too.
- **Fix.** A [probe](../probes.md) that a lag delayed or kept from being sent counts against a pass, and not against the store.
- **Test.** The golden cases of lags in `objectives.txt`, and `as_root_a_stall_of_one_node_counts_for_the_requests_that_went_elsewhere`.
- **Cost.** A correct store's run is `invalid` if the drivers stand still for more of its fault-free time than the percentile allows.
