# Shrinking in simulation, and confirming a fix

## Problem

`shrink --engine simulated` was [the real engine's search](shrinking.md) with new seeds. It wrote a plan with no seed, so the one thing that simulation offers was lost, and it ran for up to ten minutes.
A seed alone is no test of a fix either: with debug logging only 3 of 11 failing seeds still failed.

## What a seed does not give

Our first guess was that exact replay would turn shrinking into plain delta debugging. It does not. Leaving out a fault changes every later switch of threads, so a smaller schedule fails only by chance, as on the real engine.
The probabilistic search therefore stayed. Determinism gives three things: one failure is a result, the part of a schedule that a failed run did not use can go at no risk, and the result can be checked exactly.

## Variations

| What is varied for the rate, and for `--confirm` | Verdict |
| --- | --- |
| The seed | It changes the load, the victims, what a power loss undoes and how often threads switch, which a changed build does not |
| The simulator's streams from just before the failure | The highest rate, but a changed build never reaches that state, so the rate would not be its own |
| **The simulator's streams from the start** | Chosen, as `variation`. It upsets the run as a changed build does, and no more |

## How many passes

Fisher's test asks for 3 passes after 20 failures of 20. That shows only that the failure is rarer, and a change of timing can do that. In simulation the passes must rule out a failure that is four times as rare,
which takes 25 to 30 for a reliable plan. The factor is a judgement. The first run is the plan as written, so an unchanged build is never confirmed.

`--bisect` exists since a verdict's exit code calls a commit bad for any other failure, for `invalid` and for a usage error.

## What the first version got wrong

These are the reference store's bugs at 100 op/s, with a development build on a busy machine, where a CPU-second gave 2.6 virtual seconds. The limit was about 280 CPU-seconds.

| Bug | First version | Cause | Change |
| --- | --- | --- | --- |
| `ack-before-fsync` | 17 steps to 3 | Two partitions only made the crashed node lead. No removal reaches one power loss of all nodes | That is tried as a guess |
| The same | Two waits of 4 s for events that never came | They were for a step that had been removed. They also make every pass count as a missed step, so no fix could have been confirmed | A wait that always ran out becomes a delay, and an unused step is dropped |
| `snapshot-misses-writes` | 38 steps to 50 | The first snapshot came after 30 s, so only the whole schedule failed | Short guesses get a higher rate. At 500 op/s a virtual second cost 1.85 times what it did at 100 |
| `term-not-persisted` | 57 steps to 83 | The search stopped a third of the way in, to measure the rate of a long schedule | A schedule of over 6 steps gets no second run and no reserve of time |
| `examples/race` | Halving left a kill every 150 ms, before the first checkpoint | Two lucky failures | Delays under 2 s are not halved |

The default limit first was true time, and then true time scaled by the runs' mean share of a core. With four undisturbed runs and then starved ones, that clock ran ahead and then backwards. It now advances at each run's end, by that run's share.

## Keeping to the limit

The first benchmark had 16 bugs. Five shrinks of nine ended within the minute, the others after 62 to 100 s, and four bugs gave no line in 340 s. That script printed one line after a hunt, a shrink, two whole runs and two confirmations, so it could not say which was slow. It now prints each.

We then ran `rename-before-sync`, one of the four, with a development build on a busy machine. Ten trials ended in 121 s, while the limit's clock showed 66 s. None had shown the failure, so the run's own plan was tried as written: 60 s of load at 1,900 op/s, of which 46 s came after hundreds of keys were lost. We stopped it after 250 s more.

| Cause | Change | By itself |
| --- | --- | --- |
| The last resort ran its whole load | It ends at its failure | From over 250 s to 37 s, on that machine |
| The search kept a fixed 15% of the time for the last run | It keeps 1.5 times an estimate, from the last trial that failed | With 1.25 times, `b04` was 4 s late in 300 |
| A trial that had failed was waited for. With a store that crashed at each of 187 starts, one run took 100 s with its replay and control | It is given up, and keeps any violation that it has confirmed | Not measured |
| The first failed trial and the last run were each replayed, and the last had a second control | The trial and the last run have one seed, which shows the same | Two runs fewer, one after the other |
| The plan was written after each trial. That parses it once for each field, and no trial starts meanwhile | Its text is kept until it changes | One write of 32 steps took 8 s, on that machine |
| The clock left out time without a core, which included each replay and control | It is true time | It ran at 55% of true time |

We had wanted that clock so that a busy machine gives the same result. But no limit can be promised with it, and `--for` gives the time back.

A plan with fewer steps now wins after one failure, and over a longer one that has a rate. Its seed fails every time, and the rate can be had afterwards.

## A rate for a rare failure

Three of the nine plans had no rate, so `--confirm` refused them.

| Option | Verdict |
| --- | --- |
| Confirm if the plan as written and some fixed number of variations pass | It would confirm a changed build that still has a race of one in 500 |
| Take the one failure among the search's runs as the rate | That run was chosen because it failed, so the rate is too high and the passes too few |
| Have `--confirm` measure the old build first | Each step of a bisection would do it again, or a hunt would rewrite its own plan |
| **`shrink --measure`** | Chosen. It runs the programs that the run has pinned, and leaves the chosen variation out of the rate |

Eight failures stay the goal. For a failure in one run of N, measuring and confirming then take 52 N runs, and with sixteen failures 50 N.

## What is still short

[The benchmark](../docs/results/benchmarks.md#shrinking-in-simulation) has the figures. A minute of 8 cores had room for 8 to 45 trials, so a failure that one trial in twenty shows does not reach its fewest steps. Snapshots would make the last run and the experiments much cheaper.

Two shrinks of 16 still ended late, after 62 and 71 s. Only the run of the written plan is waited for. We did not record whether it outlasted its estimate, or the 40% that is kept for it, or whether a second plan had to be tried.
Ending that run at its failure when time is short would help with the first two. It was not tried.

## The first benchmark

`bench/shrink-simulated --hunt-for 40s --confirm-for 60s`, with a release build without LTO, and 8 cores of a quiet AMD EPYC machine for each bug. Each was tried once.
The search was adjusted on the two bugs that are marked. The rate is that of other variations, and the last two columns are what `--confirm` found.

| Bug | Steps | Rate | Seconds | CPU-seconds | Moment found | Recurred with the bug | Without it |
| --- | --- | --- | ---: | ---: | --- | --- | --- |
| `deposed-leader-reads` | 5 to 1 | 8 of 10 | 36 | 167 | Yes | 39 of 42 | Confirmed |
| `lease-ignores-pause` | 9 to 1 | 10 of 10 | 44 | 165 | Yes | 29 of 29 | Confirmed |
| `q01` | 12 to 1 | 8 of 13 | 32 | 152 | Yes | 34 of 59 | Confirmed |
| `wall-clock-ordering` | 17 to 1 | 8 of 10 | 56 | 287 | No | 32 of 42 | Confirmed |
| `snapshot-misses-writes` (adjusted on) | 17 to 1 | 8 of 10 | 64 | 263 | No | 34 of 42 | Confirmed |
| `snapshot-in-two-files` | 47 to 1 | 4 of 10 | 62 | 304 | No | 28 of 28 | `invalid`: the crash point's script never ran as written |
| `b03`, a race | 25 to 3 | None | 53 | 335 | No | Refused | Refused |
| `h01` | 19 to 5 | None | 66 | 334 | No | Refused | Refused |
| `term-not-persisted` (adjusted on) | 41 to 6 | None | 100 | 368 | No | Refused | Refused |

All nine plans failed twice more, with one trace. The last three used all their time for the search, so they may not be minimal, and need a longer `--for` to get a rate.
Three more bugs were not caught. Four had not been through all of these steps when the script was stopped after 340 s: `b04`, `b05`, `h08` and `rename-before-sync`.

The search and the hunts changed between the two benchmarks, and some bugs' first failures with them, so the rows are not pairs.
