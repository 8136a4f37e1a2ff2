# G-611 A store that holds its requests past `objectives.recovery` is only `invalid`

Status: open.

- **Found by** an independent test of the objectives.
- **How it shows.** After a kill of all nodes a store held its requests for 4 s, against a limit of 1 s. The reason says that the tester was not asking the store as its limit ended. `timing.longest_recovery_s` was 0.2, since it ends at readiness and the objective at the first write.
- **Cause.** Blame needs a write that began in the last tenth of the limit. With every worker waiting, none begins.
- **What is left to try.** A probe on a new connection as the limit ends. To count a request that is still waiting would blame a store that lost a request of its first moments, and would have served a later one. No fix has been tried.
- **Test.** `known_bug_g_611_a_store_that_holds_every_request_misses_the_limit_on_recovery` is expected to fail.
