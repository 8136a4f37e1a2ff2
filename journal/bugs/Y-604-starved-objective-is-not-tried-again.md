# Y-604 A starved miss of `objectives.recovery` is not tried again

Status: open.

- **Found by** an independent tester.
- **How it shows.** On a busy host, one recovery of a correct store takes longer than that objective. The run is `invalid`.
- **Cause.** The nemesis repeats a late recovery only if it came near `ready.heal` (`nemesis/src/executor/late_recoveries.rs`).
