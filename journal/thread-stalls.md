# Stalling single threads

## The problem

A race between two locked sections needs another thread to do something rare in between: step down, install a checkpoint, finish a sync. The simulator's own stalls last from 1 µs to 2 ms, each doubling as likely, and a busy
instruction gets one every few seconds. Under a light load that spans no request. Simulated hunts of 60 CPU-seconds caught the development broker's races `b03` and `b04` in 0 of 4 tries.

## The design

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Scheduler's noise, or a fault? | A fault, `thread-stall`. No limit runs while it is in force, and results, saved schedules and `shrink` see it | Longer stalls at all times. They would count against the store's recovery, and a plan could not refuse them |
| Is it one of `"all"`? | `"all"` permits it wherever it permits any pause, and no run owes it | A 24th kind that is owed. Every real run would list it as left out, and an older simulated run would lack it when checked again |
| On the real engine? | An optional script goes without it, and any other is refused | A starved CPU in its place, which is another fault under the same name |
| Where does a thread stall? | Before an atomic instruction, and on either side of a call. Each place gets an equal share of the time | An equal chance at each pass, which nearly always picks the allocator |
| What is one place? | The address, the stack's depth, and any address of code in its top four words | The address alone, or with the top word. `pthread_mutex_lock` has one address for all callers, and a frame. A second lock then looked like a place that had just been passed, and the fault's test saw 9 stale checks in a minute |
| A stall with a lock held? | It only pauses the node. So once a thread has handed a contended mutex over after a stall, that place's next 8 stalls are a sixteenth as long | Marking the place for good. A thread may take the lock just after its stall, so a mark can be wrong. That loss was not measured alone |

A breakpoint fires once, and is set again at a later call. So of two locked sections with no call between them, only the first could stall, unless the lock is inlined. During the fault, a breakpoint that has had several callers is
therefore set again at its thread's next trap, within [a budget](#what-stalls-cost) of 250 a second for each process.

## How long

Two scripts repeated one fault on the development broker at 200 op/s, for up to 30 virtual seconds a run. For `b03` the leader was paused until it had a successor. For `b04` the leader and one follower were restarted. Stalls were
laid over the victims. The CPU time includes each failure's replay, and is that of a development build on a busy machine.

| Longest stall | `b03`: runs that failed | Episodes | CPU-seconds | `b04`: runs that failed | Episodes | CPU-seconds |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| No fault | 1 of 8 | 239 | 68 | 1 of 8 | 264 | 87 |
| 1 ms | 4 of 4 | 50 | 23 | 1 of 4 | 106 | 60 |
| 5 ms | 8 of 8 | 62 | 25 | 4 of 8 | 159 | 80 |
| 20 ms | 4 of 4 | 60 | 26 | 3 of 4 | 39 | 26 |
| 40 ms | 7 of 8 | 197 | 65 | 2 of 8 | 164 | 93 |
| 150 ms | 1 of 4 | 96 | 36 | 0 of 4 | 63 | 47 |
| 1.5 s | 3 of 4 | 82 | 25 | 0 of 4 | 52 | 36 |

From 1 to 40 ms, that is 23 catches of `b03` in 139 CPU-seconds against 1 in 68, and 10 of `b04` in 259 against 1 in 87. The first gain is 11 times. The second is 3 times, which one catch of the control can't establish.

**We had guessed that a stall must span the election.** But a node whose threads stall for that long mostly stands still, and a race needs it to work. A leader that resumes has many requests and its successor's
message waiting together, so a few milliseconds are enough. The search therefore draws 2 to 30 ms, and longer stalls in one episode of eight, for races that these two don't represent.

Stalls of 8 ms on two of three nodes added 16% to a run's CPU time, in one pair of runs. Most of that is the breakpoints' signals.

## What stalls cost

The first budget was two breakpoints for each call, and reads of the clock counted as calls. It was meant for `pthread_mutex_lock`, but nearly every atomic instruction of Go's runtime has several callers. So a Go store spent all of it:
up to 65,000 signals a virtual second. A score on the unread sharded set then fell from 71% to 52%, in a measurement that was also oversubscribed.

These arms ran side by side with release builds, one try for each of 32 logical cores, on the same seeds. A ratio is of catches for each CPU-second against the first row, stratified by bug, with a 95% interval from resampling the bugs.
Set `t` lacks `t05` and `t10`, which no arm was expected to catch.

| Arm | `h`, 120 s: caught of 48 | Ratio | Episodes a CPU-s | `b`, 120 s: of 26 | Ratio | Episodes | `t`, 60 s: of 30 | Ratio | Episodes |
| --- | ---: | --- | ---: | ---: | --- | ---: | ---: | --- | ---: |
| Two for each call (`0a8c3816`) | 38 | 1 | 0.23 | 18 | 1 | 0.61 | 25 | 1 | 0.56 |
| `82336646`, before stalls and stretches | 38 | 1.09 (0.73 to 1.56) | 0.36 | | | | 28 | 1.53 (0.89 to 2.79) | 1.05 |
| Stalls, with a budget of 0 | 36 | 0.94 (0.77 to 1.14) | 0.28 | 22 | 1.52 (0.93 to 2.78) | 0.67 | 28 | 1.84 (1.14 to 2.98) | 0.69 |
| No stalls | 36 | 1.09 (0.80 to 1.53) | 0.31 | 17 | 1.17 (0.53 to 2.36) | 0.95 | | | |
| No stalls, stretches or leaders in turn | 38 | 1.18 (0.92 to 1.56) | 0.35 | | | | 26 | 1.55 (1.08 to 2.32) | 0.97 |

- **On `h` the catches by 120 s had not fallen,** though a third fewer episodes were made, and only 10 tries had caught their bug by 30 s, against 18 with no stalls. On three nodes the loss was real.
- **Stalls are worth keeping.** The race `b03` was caught in 3 of 3 tries by each arm that had them, and in 0 of 3 without. It needed no budget at all, as Rust inlines its locks.
- **A budget of 0 would lose the races of C programs,** whose locks are one function. So it is now 250 a virtual second for each process, and 64 can be saved up. The fault's test sees 38 stale checks a minute with that, and needs 10.
- **At most three of an episode's nodes stall.** A sharded store's episodes of transitions had stalled all nine. This was not measured alone.

With both changes, new seeds caught 29 of 32 on `h` and 32 of 40 on `b`, with `b03` in 5 of 5, `b04` in 2 and `b08` in 4. The machine was then less busy, so these are no further arm of that table.

We had guessed that idle stretches were half of the loss on the sharded store. A hunt of nine nodes has its first in its third run, which few tries reach.

## Leaders in turn

The scripts above caught `b03` in 3 CPU-seconds, and a hunt with stalls in every episode needed about 70. Few of a hunt's episodes resume a deposed leader, and fewer have it lead again before a checkpoint replaces its log.
So one episode in seven now deposes four leaders in a row, with no wait for a recovery between them.
That episode was not measured alone. [Whole hunts](idle-stretches.md#what-it-catches) with it caught `b03` in 2 of 3 tries.

## Old replies

hashicorp/raft 1.7.2 lets a reply to an earlier request confirm a read, and thousands of unscripted runs had missed that. The search held a leader's replies, or paused it, but never both. Now it may hold them, pause the leader,
let them reach its sockets, cut it off, and resume it once it has a successor. That needs no simulation, and no fault for single messages, which we did not build.

We had read the script that shows this bug, so finding it is no blind result. A simulated hunt of a key-value store on that library, with only partitions, pauses and held links, found the stale read in its first run:
in that episode, after 18 CPU-seconds. With every kind of fault, a hunt that had time for only 62 episodes did not.

## Published bugs

`bench/releases --engine simulated --jobs 1 --stop-early` hunted each of its nine releases once for 300 s, on a busy machine that gave it well under one core. It made 26 runs, with stalls and without leaders in turn or old replies, and matched 1 bug of 10: etcd 15220.
With the goal's 8 cores and both engines, [six were found](../docs/results/published-bugs.md). No other change was made for those bugs.
