# Pacing the waits for the store

## The problem

Whether the store served in time was decided live, by the nemesis, the drivers and the controller, and that needed 58 fixes. They had three causes:

- Each half-made judgement had to survive its process. That took five keys in etcd, two minutes of snapshots in each driver, and eight kinds of doubt.
- The tester asked while its own load was running. So it needed significance tests to tell a dead key from an overloaded store, and rules for workers that lost requests held.
- Failing keys were tracked in four lists with different rules.

Now [one function](../crates/check/verdict/README.md#availability) judges from events. This page is about what is left on the live side: when to pause the load, what to send, and when to stop waiting.
The change removed 4,563 lines of source outside the test files, and added 2,508.

## The design

| Part | Decides | With no I/O |
| --- | --- | --- |
| `nemesis/src/wait_pace.rs` | Whether a wait has load, has probes, or is over | Yes |
| `nemesis/src/windows.rs`, `episode/{readiness,recovery_window}.rs` | Nothing. They log, and poll that function | No |
| `driver/src/waits/` | Which keys wait, which is asked for next, and what is reported | Yes |
| `driver/src/pause.rs` | The rate of probes, and which requests are abandoned | Yes |
| `driver/src/wait_log.rs` | Nothing. It logs the waits and the probing | No |

A healthy window adds a few events and no wait. The cluster's health is logged only at the end of a wait in vain, since only blame needs it.
Runs of `examples/refstore.toml` for 15 s had 9 episodes before and after, with each of two seeds. The median window was 529 and 483 ms before, and 541 and 525 ms after; the shortest was 324 and 454 ms, and then 327 and 460.
That is one run each on a busy machine, of a release build against a development build, so it shows only that there is no large cost.

## The options

These were weighed by reasoning from the old tests' cases, and only the chosen ones were built.

**When to pause.** At a quarter of the limit, the load would stop during many ordinary elections, which is when stale reads are served. At the limit's end, a store that only the tester locks out could never be shown to have met it.
Half of the way leaves the probes three eighths of a limit after the reports' lag. The cost is that a store whose connections the drivers fill waits half a limit in each such window.

**Workers for the probes.** The first plan reserved some. But requests that a fault has lost also hold connections, which is the other thing that the pause must free. So the pause abandons them: the outcome is `unknown`, as after a timeout, and the client is closed.
That needs no reserve and no rule for a `workload.timeout` above the limit. Two runs of a correct store with a timeout of 30 s and a limit of 6 s were `invalid`, and now pass.

**A probe's timeout.** A short one would give more probes of a store that hangs, and would blame a store that has recovered and is slow. So probes keep the plan's timeout, and once two are in flight they are spread over the limit.
With very few workers and a long timeout there may be fewer than the six that blame needs, and the run is inconclusive.

**The rate.** 50 a second left the oldest key under 40 tries in a limit of 4 s, which a store that fails nine requests of ten misses once in 70 times. 200 a second for a limit of 30 s would open 3,000 connections from each driver in one pause.
So the number is fixed for each limit: 800.

**Group models.** A read or a commit needs its client's state, so it can't be sent at will. The pause runs the workload's ordinary steps at the rate of probes, with the circuit breakers off, and retries go first.

**Who finds the store ready during a failover.** The nemesis used to write each wait to etcd, for two drivers to watch. Now those drivers ask whenever they have heard nothing of a nemesis for a quarter of the limit.

**A node that exits within a window** does not begin a new one. A crash loop would then never have a whole limit. Attribution excuses the miss where it should.

## What it costs

- A store is blamed only after a whole limit that one nemesis has watched. One that was down for 9 s of a limit of 6 s, with a failover at 4.5 s, was a `store-failure` and is now `invalid`. At 12 s it is blamed.
- A wait in vain lasts nine eighths of the limit, and up to three limits and 30 s if the tester is unhealthy.
- A store that takes over half of its limit to recover gets little load in the second half.
- An episode whose window was inconclusive is not run again. Only the second try of the final reads is.

## Wrong guesses

**That a retry's read could be sampled like any other.** In a plan with no reads, the nemesis then gave up on a window that owed none, and the final reads were not tried again.

**That a driver which is cut off could simply be inconclusive.** That made a correct store's run `invalid` where it had passed, so such a driver's keys stop waiting, as before.

**That a final request which any node may serve needs no node's name.** The controller took a reply with no silent node for success, and repeated the reads four times: 193 s for a test that had taken 50.

**That three eighths of a limit of probing is enough after a driver's stall.** The driver logs its key's wait afresh, so the verdict had no whole limit. The wait now begins again when the driver says that its stall ended. The last report that lacked the driver was up to a second too early.

**That the rate of probes could stay fixed.** A correct store that came back at 70% of a limit of 4 s had about 100 waits in each driver. At 50 probes a second the last write was not sent until the limit had ended, and the run was `invalid`.
Each success now earns two more probes at once.

**That the drivers could be paused for the last heal once they had stopped.** With a timeout of 30 s and a store that hung, they had not stopped by the limit's end, so nothing showed them out of its way. They are now paused as they stop.
