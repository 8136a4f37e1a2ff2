# Y-104, Y-105 The tester's own requests bury a slow store, which is then blamed

Status: open.

- **Found by** an independent tester.
- **How it shows.** A correct store serves 50 op/s against a plan's 25, and goes on with requests that have timed out. With 200 workers or more and no fault, it gets `no-recovery` or `invalid`: during a load of registers (Y-105), or in the final reads of `eventual` (Y-104). With 24 workers it passes.
- **Cause.** Rereads go ahead of the rate unless the plan limits latency (`driver/src/reads/rereads/mod.rs`). Once requests time out, retries add 40 a second for each driver, a silent lane gets 32 probes in each timeout, and a paused load sends 800 probes in each limit. Together that is four times the plan's rate. A group model's final reads have no window (`driver/src/engine/session/phases.rs`).
- **Fixed so far.** The FIFO drain, which showed Y-104 too, [has a window](Y-103-drain-buries-a-slow-store.md).
