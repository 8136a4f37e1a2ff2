# G-611 A store that holds its requests past `objectives.recovery` is only `invalid`

Status: fixed.

- **Found by** an independent test of the objectives.
- **How it showed.** After a kill of all nodes a store held its requests for 4 s, against a limit of 1 s. The reason said that the tester was not asking the store as its limit ended.
- **Cause.** Blame needs a write that began late in the limit. With every worker waiting, none began.
- **Fix.** While writes go unserved, a driver sends one at a fixed rate, and frees a worker for it by abandoning a call that is older than the limit (`driver/src/availability/recovery_probes.rs`). Two such writes that a whole limit with no success follows are proof. [The design](../probes.md) has the options.
- **Test.** `writes_keep_leaving_within_the_workers_while_the_store_holds_every_request`, two golden cases, and `as_root_a_store_that_holds_every_request_misses_the_limit_on_recovery`.
- **Cost.** In a plan with this objective, up to 10 calls a limit in each driver end as unknown before their timeout, during an outage. If the store takes every worker and recovers within about twice the limit, the run is still `invalid`: no worker could be freed in time to tell it from a store that lost those requests.
