# A hunt on both engines

## Problem

Simulated runs catch bugs several times sooner for each CPU-second, but only a user who gave `--engine simulated` got them. To make them the default, three things had to hold:
a simulated episode must never stand in for a real one, a store that can't be simulated must get the hunt that it had, and a gate must not call an old failure new.

## Finding out whether a store can be simulated

| Option | Verdict |
| --- | --- |
| Run `doctor`'s three trials first | Every hunt would begin seconds late, or a minute late for a JVM, and a call that is first made later would still need handling |
| A short control first, with the cores idle or given to real runs meanwhile | Real runs would then hold the cores for their first minute, which is when most bugs are caught |
| **Simulate from the start, and stop at the first run that the simulator spoils** | Chosen. One rule covers the start and the middle of a hunt |

A run is spoilt if it ends at a missing call, a loop or a storm, if it never begins its load, or if a store failure's control does not pass. A control that shows a violation is no such sign.
Going on with the seeds that avoid a rare missing call might find more, and was not tried.

A spoilt run's suspicions are dropped, since the simulator may have caused them. Its violations stand. Its crashes are leads, and a pass needs three real replays of each, which is the rule that `store.speed` had.

## What a simulated run counts for

It can fail the hunt, and can't help it pass. So one that only tests too little is not counted: it would have made a hunt `invalid` that passes with real runs alone.
The first real run still has the plan's own rate, every kind of fault and every action.

A plan that sets `--min-episodes` has tuned it to real runs on all cores, and would fail with a quarter of them. Such a hunt keeps all its real runs until it has that many episodes.

## Sharing the cores

| Option | Verdict |
| --- | --- |
| One core's place for each run, and simulations 10 nice levels lower | Built first, for 28 simulations on 32 cores. But with Linux's autogroups a nice level counts only within a session, and the simulator has its own. In [the audit](audit.md), niced simulations made real runs' threads wake over 5 ms late, and 8 of 44 store failures became `invalid` |
| `SCHED_IDLE` for simulations | It has the same limit, and beside any other load they would never end |
| **Two cores for each real run, as before** | Chosen. Four cores then simulate on only two. Two cores have one run of each engine, since they would otherwise simulate nothing |

The simulations are still niced, which tells their time apart when a hunt asks whether a real run was starved. Each supervisor has a session of its own, so that it takes no share of the real runs' autogroup.

At first a failure's three real replays began at once. With `--jobs 4` they took every slot, and nothing was simulated for the rest of a 30 s hunt. A hunt now has no more replays at once than real runs of its search.

## Gates and corpora

A bug's rate for each episode differs between the engines, and their shares of a hunt depend on its cores. So a pooled rate could triple with no change of the store, and each engine is compared alone.
A baseline with no simulated runs lacks the failures that only those show, so a gate against it makes none either.

The corpus has one part for each engine. With one tally, the simulated runs would have used up every enumerated sequence, and the real ones would have got their timings.

## Disk

A hunt keeps up to 1,000 failed runs, which simulations reach in minutes, and each had its own copy of the store. Kept runs now share those copies by hard links.

## On a fleet

A hunter has no privilege and sees one folder, so it can't confine a simulator. And a supervisor runs the team's plan, with its Lua model, so it can't keep root.

| Option | Verdict |
| --- | --- |
| Let the hunter simulate as an unprivileged user does | It would need the system's folders, a writable `/proc` and symbolic links, which the agent's handling of its folder rests on it lacking |
| **The agent starts a supervisor, which starts the simulator and then isolates itself** | Chosen. It reads nothing of the team's while it has root |

The hunter polls its agent for the supervisor's latest status, since three ordinary requests can be forged by `hostile.rs` and a passed descriptor could not.
The run's `simulation/files` are links to the agent's cache, and are archived with it, so a fetched run replays anywhere.

## What was and was not measured

Every hunt on both engines ends by cancelling its last simulations, so a cancellation must leave no suspicion. 159 runs of the reference store's examples were interrupted at random times, 27 before their load and 132 during it. Each had only shortfalls, but a slower store did not ([M-307](bugs/M-307-cancelled-simulation-spoils-the-hunt.md)).

[On 8 cores](../docs/results/benchmarks.md#both-engines) a default hunt caught development bugs 3.5 times as fast as `--engine real`, with a 95% interval of 1.8 to 11. It has not been shown on a quiet machine that simulations on the other cores leave a real run's threads on time.
The share of a quarter is a guess.
