# Idle stretches under a fault

## The problem

Three of the development broker's eight bugs are behind timers of 2 to 5 minutes, and a hunt's run lasts for one. A [drawn load](drawn-loads.md) had an idle stretch in a quarter of the runs, and in about one of those in seven it lasted 5 minutes.
It began only once every fault was healed, and ordinary load followed it, whose next checkpoint repairs what a timer has broken. Jumps of the wall clock caught `b06`. `b07` and `b08` were caught in 0 of 4 tries.

## The design

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How is a stretch written? | As a script's event, `idle`. Steps count from its end, so a fault can span it or land before the first request | A kind of fault, which every verdict's rule on faults would have to except. Or the load's shape, which knows no faults |
| What does a verdict know of it? | Nothing. No limit runs during a script, and a suspended driver offers nothing | |
| What does it count towards? | Neither the load's duration nor a later script's `start`. `shrink` can then drop it, and the rest keeps its times | True time since the load began. A saved schedule would be minutes of full load |
| How do the minutes pass? | The store runs, with its heartbeats | Stepping every clock, or pausing every node. Either is nearly free, but also expires the election timers, and no timer that counts ticks. Not built |
| What follows? | One episode: requests, a leader that is cut off as the absent node returns, and a restart of every node. The search varies which comes first | One of these for each stretch. The stretch is what costs |
| A peer that has backed off? | The script waits up to 2 minutes for the store to be ready, before its limit begins | The plan's limit alone. It was chosen for absences of seconds, and gRPC retries after up to 120 s |
| The control of a crash? | It is idle for as long | Load alone, which would not clear the simulator's long timers |

Our first version killed the leader as often as it cut it off, and at once. That missed `b08`: what a leader remembers of an absent peer shows only if it goes on running, and gets requests.

## What it costs

CPU-seconds for each virtual second, from pairs of runs at 100 or 150 op/s with and without a stretch. These are development builds on a busy machine.

| Store | Under load | Idle |
| --- | ---: | ---: |
| The blind broker | 0.16 | 0.016 |
| The blind Raft store, and the queue | 0.42 | 0.02 |
| The blind sharded store, on nine nodes | 0.73 | 0.15 |
| etcd | 0.8 | 0.1 |
| NATS | 1.4 | 0.07 |

For the broker, 70% of the idle cost is the tester's: polls, clock exchanges and the record's heartbeats. Its profile is flat, with no function above 1%, so we left it.
A hunt gives a stretch to each 20 s of load for each node, which by that table is 20 to 40% of its CPU. A rule that weighed measured CPU time would come to much the same, since both costs scale with the store's.

## What it catches

Simulated hunts with one job on `bench/blind`'s set `b`, with development builds on a machine that had three to six tasks for each core. Each cell has the CPU-seconds of each try's catch, and a dash for a miss.

| Build | Limit | Timers: `b06` | `b07` | `b08` | Races: `b03` | `b04` | `b05` | `b01` | `b02` | Caught |
| --- | ---: | --- | --- | --- | --- | --- | --- | --- | --- | ---: |
| No stretch and no stall | 60 s | 14, 26 | -, - | -, - | -, - | -, - | 41, 57 | 21, 19 | -, - | 6 of 16 |
| A stretch in 70% of the runs, and long stalls in 40% of the episodes | 60 s | 12, 16 | 13, 20 | -, - | -, - | 31, - | -, 4 | -, 23 | -, - | 7 of 16 |
| A stretch in every second run, short stalls, and leaders in turn | 120 s | 44, 37 | 59, 33 | -, - | 72, 34 | -, 57 | 75, 75 | 61, 66 | -, - | 11 of 16 |
| `4e71b40e`: a stretch in each run but the first, and most runs at the full rate | 120 s | 37, 35 | 102 | - | - | 86 | - | 88 | | 5 of 8 |

The last campaign was ended early. Its four unfinished tries are left out, which favours catches. The last two rows had the busier machine, where the same work took more CPU time.

Only `b07` shows the stretch's gain: 5 of 5 tries with it, and 0 of 2 without. By 60 s the third row has only 6 catches, as the first has. So the gain in the total is not established, and `b01`, `b05` and `b06` may be caught later than they were.

**No hunt caught `b08`,** in 5 tries with stretches. One single run with `faults.idle` did, with a follower paused throughout and the leader cut off at the end. A hunt of 120 s has time for two or three stretches, and under half of those have
the order that this bug needs. We did not read the misses. The next thing to try is a stretch in the first run too: at the full rate, that run is over a third of such a hunt.

## False alarms

The reference store passed 19 simulated runs with every kind of fault, stalls and a stretch of 200 s, one for each of 19 example plans. Four hunts of 100 CPU-seconds on the correct broker and Raft store passed, and a short hunt of etcd 3.7.5 found nothing in 37 episodes.
