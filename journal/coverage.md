# Showing that the whole store was tested

## The problem

At first a pass needed one read and one write after each heal, and one final read of each key that may have been written. Each of these stores
passed: one whose adapter failed every `cas`, one whose followers refused everything, one that took one write in a hundred, one in which nine keys in ten stayed
read-only after a restart, one with a diverged replica, and an adapter that never spoke to the store. Each is now a test.

## Success rates over the run, and liveness in each window

A six-hour run may have 20,000 recovery windows of 300 ms. A threshold on each window's success rate fails a healthy store sooner or later, since one stall of 300 ms is
enough. So there are two kinds of rule. A **share** (`store.min_success`) is summed over all the fault-free time of a run, where one stall is nothing.
**Liveness** is asked of each window, and the window is [extended](recovery-windows.md) until the store has served, for up to `store.ready.heal`. A stall then costs time and not the verdict.

The default share is 0.25. It is a judgement and not a measurement: a conditional write that an adapter builds from a read and a write fails often on a hot key, and a store
that answers at its leader alone gets 0.3 of the requests by default.

## Shards that have no names

| Option | Assessment |
| --- | --- |
| Ask the adapter for its shards | Most adapters know of none, and the store that is being tested would have to be trusted |
| Count successes by a hash of the key | Each bucket mixes all the shards, so each has a success if any shard does |
| A fixed set of canary keys | 16 keys miss a given one of 16 shards 36% of the time, and then do so for the whole run |
| A share of distinct keys that took a write | It needs thousands of writes a window to see a small shard |
| Follow each sampled write's key until a write of it succeeds | **Chosen.** The whole load is the sample, a key that fails stays, and a healthy store gets no extra request |

A retry overwrites, and a write that was refused may have been applied. So a retry reads first. Retries use only nodes that are answering: a node that is cut off gets about 12 requests
a second from a small driver, those are the ones that find stale reads, and 20 retries a second would have taken them all.

A store is blamed only if the same check passed earlier in the run. Otherwise the plan may be wrong, as when followers are not meant to serve, and the run is invalid with that advice.

## Final reads from every replica

The checker keeps 64 bytes a key and knows nothing of shards, so it can't count replicas. The driver asks a key's replicas one after another and marks only the last read as final. That one
mark then proves the others, even if a driver or the controller is lost between two of them. Keys that were only read, or whose writes all failed, are included, which removed a case from the checker.

## Whose fault a low rate is

The record can't tell: a frozen driver and a slow store both give few operations with long latencies. The driver can. An operation that falls out of its 250 ms backlog is attributed to the store if the driver was
running and either no node could take a request or over half its workers were waiting for an answer. All others are the tester's.

That counts a slow adapter as a slow store, so there is also [a floor that blames nobody](bugs/C-10-load-not-sent.md).

## Service that the record could not show

A test sometimes ended invalid, with "no write succeeded in the last quarter of the load". It freezes the reference clock, and the drivers 200 and 400 ms later.
The drivers reported the writes of those 400 ms as service, and the load ended on that report. But no exchange of clocks followed those writes, so the record can't place them, and does not count them.
A driver now reports service only once a later exchange is on the recorders' disks.

The test's own timing rarely puts the start of the last quarter in those 400 ms. With a load of 9 s and the clock frozen at 16 moments from 7.1 to 8.6 s, the old code was invalid in 9 runs, and the fix in none.

## What a window costs

The drivers' reports reached the nemesis with the controller's poll, every 250 ms. With `quiet = "1ms"` and holds of 200 ms on the reference store, a window then lasted 290 ms on average, and a run of 25 s had 40 faults.
Now the controller polls at once, and again as soon as it has an answer, while the nemesis is waiting. The sample is 40 operations and no longer 100 ms. A window lasts 80 ms (50 to 126), and the same run has 61 faults.
Most of what is left is two commits of 10 ms and the sample's 20 ms. These are single runs of a development build on four cores.
