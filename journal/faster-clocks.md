# Running a store's clocks faster

Most of a run is spent waiting for the store's timeouts. `store.speed` runs every clock of every node N times as fast, through the
[shim](node-clocks.md) that clock faults use. All nodes gain from one instant, so their wall clocks agree, and a restart does not set one back.

## Whose time a plan is in

| Option | Outcome |
| --- | --- |
| Each part of the tester divides its own times | Every model, rule and wait would have to know the speed, and one that forgot would give false leads |
| The user divides the times in the plan | A lead could not be replayed at true speed without editing its schedule |
| **The file is in the store's time, and a `Plan` in true time** | Chosen. One conversion on reading and its inverse on writing; only adapters convert back, to ask for a lease |

Limits such as `ready.heal`, `timeout`, `redelivery` and the bounds of `eventual` stay in true time. Each covers work as well as waiting, and no work
gets faster. A prototype that divided `timeout` by 8 timed out 43% of NATS's operations with no fault. What can't be scaled is refused: a log's retention,
and clients whose heartbeat the server dictates.

## Leads

A run at speed is judged as any other, and one function then turns all its failures into leads. The alternative was a test of the speed in each rule,
where a forgotten one would blame a store. A lead keeps its witness, since an illegal history is usually a real bug that only a slow machine would meet.

## Converting waits with no trap

At speed every timed wait must be shortened. The first version used the trap that `clock-rate` has, which stops the thread with ptrace. With five nodes of the reference store at speed 4,
the inits took half of all CPU. Sixteen such runs on one machine completed fewer episodes than at true speed, probably because each attach and detach takes the kernel's one lock on its list of tasks.

| Option | Outcome |
| --- | --- |
| A preloaded library | It misses static programs |
| A `SIGSYS` handler in the process | It would have to take over `sigaction` and every signal mask, and costs 8 µs |
| Rewrite every `syscall` at `exec` | Libraries are not loaded yet, and a search for two bytes also finds them inside other instructions |
| **Rewrite a call site once it has been trapped 16 times** | Chosen. The trap proves that the instruction is real, and any site of an unknown form stays trapped |

Each init's CPU fell from 0.29 to 0.08 cores, in single runs on a busy machine.

Runs at true speed are not rewritten, although `clock-rate` pays for the same traps. Init does not see a wait that the shim converts, so it can't move that
wait when the rate changes. That could blame a correct store. At speed it could only give a lead. Go's `Syscall6` is [never rewritten](bugs/W-68-rewritten-call-crashes-go.md).

## Whether it finds bugs sooner

`bench/speed`, with 16 tries at once on 32 cores and 42 s for each. A miss counts as 42 s in the mean. The search changed between the two measurements, so compare only within a row.

| Caught, and mean seconds | Speed 1 | 4 | 8 |
| --- | --- | --- | --- |
| Reference store, every wait trapped, 17 tries | 14, 16.6 | 6, 30.7 | 4, 35.6 |
| Reference store, sites rewritten, 47 tries | 39, 15.7 | 45, 13.2 | 43, 12.4 |
| Set q, every wait trapped, 22 tries | 10, 32.3 | 10, 30.0 | 11, 29.5 |
| Set q, sites rewritten, 15 tries | 7, 27.7 | 7, 27.7 | 8, 29.2 |

With the rewrite, the tester uses no more CPU at speed than without it. Twelve runs of three correct stores, at speeds from 2 to 16, had no lead.

We had guessed that speed 4 would give about three times the episodes. etcd gave that. The two seeded stores gave 1.5 times, probably because their timeouts are short already, and an episode
also waits for a checkpoint, a restart or enough operations.

**A hunt gets no runs at speed by default.** The reference store's leads came 2.5 s sooner, which is about what a replay takes to start and fail, and set q gained nothing. Such runs also add nothing to a pass, and a lead
that no replay shows makes a hunt invalid. Not measured: how often a replay reproduces a lead (`bench/speed --hunt`), and the time to a real store's known bug, where the gain should be largest.

## Removed

The simulated engine skips all idle time, replays exactly, and its violations stand, so `store.speed` had nothing left to offer. [Hunts now simulate by default](both-engines.md).
Its code is gone: the conversion of a plan's times, the rewriting of call sites, and the shim's own waits. `git show 82336646:crates/core/plan/src/speed.rs` and its neighbours have it.

| What is left | Why |
| --- | --- |
| The field and the flag, with no effect | A plan that loaded must go on loading. A file's times were always by the store's clocks, so it now means what `--speed 1` meant |
| `verdict/src/faster_clocks.rs` | A stored run at speed would otherwise be checked as a true one, and could pass or blame its store |
