# The search in simulation

## The problem

The search had been tuned only on the real engine. The goals for one core and 120 s are 95% of unseen bugs on three nodes, 80% on a sharded store and 75% on a queue.
A prototype with no notion of leaders or shards had caught bugs 2.4 times as fast once it had a light load, faults that always wait for an event, and reads through faulted nodes. We expected those to add to [the enumeration](enumeration.md).

## How it was measured

`bench/blind/score --simulated`, with about 32 tries at once on 32 logical cores. We read the bugs of sets `h` and `q`. Of `r`, `s`, `p` and `t` we saw each try's time, each bug's class, and the reasons that `t05`'s runs gave.
A ratio is of catches for each CPU-second, stratified by bug, with a 95% interval from resampling the bugs.

## The baseline

A release build of `82336646`, with a limit of 60 CPU-seconds and three seeds. The measurement was cut off before a few tries had ended, and those are left out.

| Sets | Drawn loads | Catches in 1,000 CPU-s | `--rate 1000` | Catches in 1,000 CPU-s | Ratio |
| --- | ---: | ---: | ---: | ---: | --- |
| `r`, `s`, `p`, `t` | 184 of 211 | 53 | 193 of 211 | 73 | 1.31 (1.13 to 1.52) |
| `h` | 15 of 24 | 17 | 13 of 22 | 17 | 1.09 (0.53 to 2.49) |
| `q` | 23 of 24 | 47 | 23 of 24 | 94 | 2.07 (1.19 to 3.83) |

The fixed rate also has no idle stretch, and is twice the plan's for `h` and `q`.

## Where the CPU goes

Profiles of single runs at 100 op/s, with a development build on a saturated machine:

| | Sharded, nine nodes | Raft, three nodes |
| --- | ---: | ---: |
| The store's own code | 18% | 12% |
| The simulator | 27% | 24% |
| The host's kernel, for the simulator | 21% | 20% |
| The supervisor, with its share of the kernel | 29% | 37% |
| The adapters | 5% | 5% |
| CPU-seconds for a virtual second | 0.43 | 0.22 |
| The same at the plan's rate, 500 and 1,000 op/s | 0.70 | 0.44 |

So most of the cost is that of time passing, and ten times the load only doubles it. We had expected waste in starts, final reads and waits between episodes, and there is little: the final reads take about 1.3 virtual seconds, and the gaps 0.1 to 0.3 s.
A hunt's first run spends up to 14 s on single faults of the kinds that it still owes. A store failure's replay and control cost 30 to 90 CPU-seconds, but come after the catch.

## What each change gained

| Change | Result | Kept |
| --- | --- | --- |
| The plan's rate, steadily, in place of a light load with bursts | On `h`, 33 of 48 tries in 50 s against 28: 1.19 (0.98 to 1.65). With the baseline's table, that is why 85% of runs now have it | Yes |
| A sleep of up to 50 µs lasts until its process next runs, and the adapters' server no longer polls closed sockets | Calls for each virtual second fell from 85,000 to 59,000 on nine nodes, of which the sockets were about 7,000, and from 50,000 to 42,000 on three. CPU time fell by 2 to 6% on three nodes, and its change on nine was lost in the noise | Yes |
| The simulation runs up to 5 ms ahead of the tester's timers, in place of 1 ms | 5% less CPU on three nodes and 10 to 25% on nine, in two noisy pairs each. But a fault on a timer is then up to 5 ms late | No |
| Polls for a leader every 15 ms in place of 3, and drivers that tick every 10 ms in place of 5 | Nothing that two pairs could show | No |
| Six in ten faults at a log line land 0.2 to 20 ms after it | On `h`, 30 of 48 against 33: 0.95 (0.59 to 1.39) | No |
| Tracks, for 35% of a run | On 28 slow bugs of three nodes, 115 of 155 against 120: 0.84 (0.75 to 0.94) | No |
| Tracks, for 90% | 85 of 132 against 104: 0.62 (0.48 to 0.80) | No |
| Tracks, for 50%, on top of the delays | On `h`, 25 of 48 against 30: 0.74 (0.52 to 0.88) | No |

The rows with ratios had a limit of 50 s, `--stop`, and the same six seeds in each arm. A pair counts only if both of its tries had ended when the measurement was cut off.

*Tracks* are the prototype's faults that always wait. Two or three series of waits run side by side, each for a random subset of all log templates and file operations, which seldom has a frequent kind. Each wait is followed by one of the
[transitions' effects](passes.md), on the nodes that take part. One more series provokes elections and recoveries. [The patch](patches/event-timed-tracks.patch) has them and the delays. With tracks for 60% of the time, 8 hunts of the correct stores showed no failure in 80 CPU-seconds each.

## Wrong guesses

- **That a light load is cheap.** It saves half of the CPU at most, and these stores take a checkpoint by their count of writes.
- **That what beat random faults would add to the enumeration.** The tracks lost even on the bugs that we had picked because the enumeration is slow at them. Our guess is that they leave the harmed node no reason to lead.
  But they caught `t10` in 3 of 11 tries, which nothing else caught in 12. They may pay in a long hunt, once the families are exhausted.
- **That exact faults miss what a real engine's jitter finds.** With delays, `h08` was caught in 3 tries of 6 against 2, and `h04` in 1 against 4.

## Not built

- **Reads through each faulted node.** The driver [already has them](reads-after-faults.md). Of the 15 misses on `h` at the plan's rate, 13 were never provoked, so more reads have little to gain.
- **Sends as events.** A delay stood in for them, and gained nothing.

## On the unread sets

[The earlier figures](earlier-figures.md#superseded-comparisons) have the first scoring of `k` and `u` in simulation. Set `k` fell from 34 of 48 to 25, and the tries that were never provoked doubled.
We spoiled that comparison: to save time we ran the three-node sets beside the later commit alone, so only its cores were oversubscribed. Five of its tries on `k` did not finish one run, and none of the baseline's.
The later commit also has stalled threads and idle stretches, which were not measured on a sharded store. [Under one load](thread-stalls.md#what-stalls-cost) both commits caught 38 of 48 on `h`, but the stalls did cost a third of the episodes, and were made cheaper.

**We expected that to restore `k`, and it did not.** [The last scoring](../docs/results/benchmarks.md#simulated-hunts-on-one-core), at `bd6729fd` with one try for each logical core, caught 24 of 48. So neither the oversubscription nor the stalls' cost explains the fall from 34.
Chance would give such a gap about one time in twenty, and both later scorings have it. Set `h` does not show it, and `k` may not be scored again, so we could not find the cause.
Misses that were provoked rose from 5 to 11, and those that were not from 9 to 13. These changes came between the two commits, and are the suspects:

- 85% of runs have the plan's steady rate, where most had a light load with bursts. A busy key may be overwritten before its damage is read.
- Stalled threads, and the deferral of very short sleeps, change the timing of a hand-over.
- The earlier scoring had at most 26 tries at once, so its CPU-seconds may have done more.

The next step needs a new sharded set, with an arm for each. An author of the search has seen the description of `u08`, so `u` has seven wholly unread bugs.

## Where a hunt's time goes

We read the faults' windows in seven runs of the correct sharded and Raft stores, at their plans' rates, and profiled another of the sharded store.

| Cost | Size | Why it stays |
| --- | --- | --- |
| The first run's single faults, of the kinds that it owes | About 25 of its 75 virtual seconds on nine nodes, or a sixth of a try | A later run could owe them only if the hunt is sure to reach it. That holds for `score`, which asks for an hour and interrupts, and not for a user's two minutes. So it would raise the score and help nobody. Simulated runs beside real ones owe nothing |
| Time with no fault in force | 35 to 45% of the load | It is mostly waits for an event or a recovery, of under 2 s each. One recovery took 13.6 s |
| The adapters' server asks each connection whether it is open, before each sleep | 3% of the CPU | Not tried |
| The simulator's own functions | 25%, with none over 2.2% | The profile is flat |

A trial of 48 tries tells rates apart only to about 30%, and takes 3,000 CPU-seconds for each arm. So a change of the schedule that gains a tenth can't be tuned this way, and we tried none.

## What is still missed

- `t05` used to end each run as `invalid`, since a node that can't start after damage to its disk was excused. Since [P-305](bugs/P-305-stuck-repair-is-excused.md) it has been caught in 3 tries of 3.
- In the last scoring `t10` and `p11` were never caught, and `p12` once in three tries. We did not read them.
- A CPU-second gives 1 to 3 virtual seconds, where the prototype had 26 on another machine. Speed is the lever that is left.
