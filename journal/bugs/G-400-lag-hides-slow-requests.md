# G-400 A driver's short lags hid a store's long stalls

Status: fixed.

- **Found by** a test that failed on overloaded cores.
- **How it showed.** A store that was slow for 4% of its requests met a limit of 3% in 4 runs of 13. `1dd79613` made the test's case easier, and left the cause.
- **Cause.** The requests that no lag had touched could show by themselves that the limit was met. A lag of a tenth of the limit removed every request around it from that sample, even one that had waited for eight times the limit.
- **Fix.** A pass now also needs the share of slow requests to be within the limit once only those are left out that the lags explain: requests whose wait, less the time of the lags in it, is within the limit. That holds for the requests that a stall held up too, and for the sample that a segment hands on.
  Only requests that no lag touched can blame the store, as before, so such a run is `invalid`.
- **A second cause.** With that alone, the test's store still passed 3 runs of 37, with 9 or 10 runs on four cores. It was slow for about 5% of its requests, but the lagging drivers measured low rates, and so estimated too few held-up requests.
  For a pass, that estimate now grows by the share of the operations that lags touched, so by up to a factor of two.
- **Rejected.** Passing only on all the requests, which makes a correct store `invalid` whenever a driver or an adapter is frozen for 1% of the load. Raising the share of the load that must be free of lags, which only moves the bound.
- **Tests.** "Short lags don't explain the long waits that they fall in" and the cases after it, in the golden `availability/objectives.txt`. `as_root_a_stall_of_one_node_counts_for_the_requests_that_went_elsewhere` has its first case again.
- **Cost.** 24 more bytes for each tick of 34 ms in a checker. A store that is starved together with its drivers can be `invalid` where it passed. A driver logs lags that are under 100 ms apart as one, so dense lags explain more than they caused.
