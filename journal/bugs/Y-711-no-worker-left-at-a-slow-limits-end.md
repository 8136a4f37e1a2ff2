# Y-711 No worker is left to probe at the end of a slow limit

Status: fixed.

- **Found by** running the end-to-end tests on a build that always reports a share of 45%, with a stall in one sample of seven.
- **How it shows.** A store hangs for twelve limits, and `workload.timeout` is longer still. The run is `invalid`, with "too few such requests failed", and not a `store-failure`.
- **Cause.** Probes that hang are spread over the limit by the starvation of the last two seconds. If that grows, or several workers were taken as the pause began, the last probe is sent before the limit ends.
- **Fix.** A driver holds back up to two workers until the limit has run out by its starved clock.
- **Wrong guess.** Pacing every probe by that clock. The probes were then further apart than the eighth of a limit for which the nemesis waits after its end.
- **Tests.** `a_worker_is_left_for_the_limits_end_after_a_burst_of_probes_and_in_starvation_that_grows`, and `as_root_a_store_that_hangs_for_longer_than_its_limit_while_every_worker_waits`.
