# Y-601 Load that was made up on a busy host waived `min_rate`

Status: fixed.

- **Found by** an independent tester of the fix of [X-802](X-802-starved-load-not-made-up.md), which caused it.
- **How it showed.** A store that sleeps 100 ms in each request passed at 20 of its plan's 400 op/s, after 159 s of a 10 s load.
- **Cause.** The rule compared all operations with the planned duration, so a long enough load met it at any rate.
- **Fix.** The time that was made up for starvation counts in that comparison. The rules for a sleeping adapter use the same one.
- **Test.** The golden case "Load that is made up for a starved machine does not make up for a rate that is too low". Two tests of slow adapters, which had been given no `max_extension`, have their default plans again.
- **Cost.** A host so busy that under `min_rate` of the load is sent makes a run `invalid`, as it always did.
