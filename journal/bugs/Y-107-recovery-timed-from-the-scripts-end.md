# Y-107 A recovery is timed from the end of its script, and not from the heal

Status: open.

- **Found by** an independent tester.
- **How it shows.** A script kills a node for 500 ms, and then leaves the store idle for 6 s. The node takes 3 s to come back, and the run passes `objectives.recovery = "1500ms"`. With no idle stretch it is a store failure. A second fault that comes during a slow recovery probably hides it in the same way.
- **Cause.** A recovery window opens only when the whole script has ended (`nemesis/src/episode/readiness.rs`).
- **What to try.** With that objective, await and time the recovery from each heal that leaves no fault in force, before the script goes on.
