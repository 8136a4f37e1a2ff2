# A load for each run

## The problem

Every run of a hunt had the plan's one rate, mix and distribution. Yet most of the code that a hunt never reached in etcd and NATS needs another request or more data, and in a simulated prototype loads of 40 to 1,000 op/s
caught bugs 1.8 times as fast as 2,000. A load that varies is a risk to the verdict, though: its rules on stalls, on `min_rate` and on recovery all assume that the plan's rate is offered throughout.

## The design

The shape only ever adds to what a pass needs, so neither the verdict nor the verifier knows of it.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What does `workload.rate` mean under bursts? | The floor. A burst is extra, as a re-read is, and is never counted as offered or missed | The mean or the peak. Five rules and the verifier would have to integrate a rate that depends on when faults fell |
| Who times a burst? | The nemesis, 40 ms before a step's cue, from a budget of time | The drivers, which learn of a fault only from its timeouts. Or a burst at every step: at two faults a second the load would never be light |
| What is an idle stretch? | A suspension, as for settled reads: the faults are healed, the store serves, and then nothing is sent. The load is lengthened by as much | A rate of 0 under faults. A fault that no request overlaps counts for nothing, and every wait for service would have had to know of the gap |
| What keeps a draw safe for a correct store? | It has the plan's kinds, sizes and share of reads, and no burst is faster than the plan's rate | Any mix. Three times the writes can overload a store whose plan was mostly reads |
| Where is the draw kept? | In the run's plan | In the seed alone. A shrunk plan has no seed |
| What does a hunt's pass say of the plan's rate? | The first run has it, as it has every kind of fault | |

Sizes are not drawn. The upper end of a range alone would store several times the plan's data, and could fill its disks.

## Measurements

Each try was a simulated hunt with one job, cut off after 25 s of one core, of one bug of `bench/blind`'s sets `r`, `p`, `q` and `b`. The arms took turns and had the same seeds. These are development builds on a busy machine.
The first 31 tries of each arm were timed by the clock, and the rest by their CPU time. The ratio is of catches a second, stratified by bug, with a 95% interval from resampling the bugs.

| Load | Caught | The plan's load, on the same tries | Ratio |
| --- | ---: | ---: | --- |
| Drawn | 27 of 52, in 862 s | 27, in 883 s | 1.01 (0.77 to 1.34) |
| Steady at 200 op/s | 24 of 52, in 856 s | 27, in 883 s | 1.02 (0.72 to 1.43) |

**Neither gain is shown, and the prototype's 1.8 is ruled out here.** We had expected a light load to be much cheaper. But a run at 200 op/s still cost 0.4 CPU-seconds for each virtual second, and in one hunt of etcd the search often waited 4 s for a checkpoint that did not come.
A try had time for little more than one run. In 15 of the 157 tries the hunt did not end when it was interrupted, and those count as misses.

Hot keys, bursts, backlogs and idle stretches were not measured alone, and nor was any of this on the real engine or on set `h`. The drawn loads stay because they cost nothing that we could measure, and reach states that one load can't.
The next things to try are idle stretches on the timers of set `b`, and a burst while the search waits for a checkpoint.

The correct stores of `bench/blind` passed all 16 simulated runs with drawn loads that finished, none of them of the sharded store. The reference store passed each of 18 plans, for all of its models, at 40 op/s with bursts and an idle stretch of 12 s.

[A larger measurement](simulated-search.md) later found that the plan's steady rate beats a light load in simulation, and most simulated runs now have it.
