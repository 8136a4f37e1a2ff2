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
