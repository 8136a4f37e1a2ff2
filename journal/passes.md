# Spending a store's moves

## The problem

With [independent waits at the steps of transitions](transitions.md), 9 of 24 tries at unread bugs of the sharded store were caught within 120 s, against 8 with no aiming at all. The goal is 75%.

## What published bugs need

The rows are model-labelled, from excerpts of the reports. The last three are from set `h` of [`bench/blind`](../bench/blind/README.md), which we had read.

| Class | Example | Trigger | Exposure |
| --- | --- | --- | --- |
| A move's state is only in a leader's memory | Redis 6339; Valkey 2724 | The source's or the target's leader fails late in the move | The move completes |
| Two owners at once | Elasticsearch 8706 and 15900 | A node hears of the move late | A request through that node |
| A replica is created or destroyed in two steps | TiKV 7027 | A crash between them | A restart |
| A change is learned from a snapshot | CockroachDB 60520 and 68539 | A replica lags across the move | It leads |
| Old members form a group | TiKV 529 | A partition during a change of members | Both sides serve |
| A move is cancelled while its orders are under way | Elasticsearch 42201 | A late message, or a coordinator that resumes | It arrives after the cancellation, or in the next move |
| The coordinator fails between two steps | h05, h07 | A crash or a stall | A successor |
| A retried order is not idempotent | h08 | A lost reply | The move completes |
| A late clean-up | h03 | An abort, or a failover just after a move | The data has come back |

## What a run really did

We read the timelines of runs beside the nodes' logs.

- **The store's moves are the budget.** One takes 1.55 s with its rest, so 120 s have 77 at most. A fault that the coordinator survives costs about 0.7 s more. That leaves room for about 70 faults in moves, against 20 steps and 7 classes of fault.
- **Chains hid each other.** Of 22 faults a run on a hand-over's messages or other nodes, only 10 were in a hand-over that completed. One run armed h08, and another chain then had the move aborted.
- **Few faults fell on the source or the target.** A coordinator's line names a group and no node, so its "peer" was some replica of an unrelated shard.
- A long absence took 11 s, in which six hand-overs met nothing.

## The design

[The manual](../docs/design/search.md#a-stores-transitions) says what it does.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| What is planned? | For each transition, a pass for each occurrence | Chains by class of fault | No fault follows another that it would hide |
| How are the source and the target found? | They are not: the fault falls on all leaders, or all other nodes | Matching "group 3" in one node's line to another's | Groups elect in parallel, so it costs no more. Matching needs unmasked lines at the nemesis in real time |
| How is a placement service's leader known? | One node has three or more linked lines that name no node | Asking the adapter | Adapters show only shards of data |
| When does a late message arrive? | Also at a step of the next move | Only after an election | A stale order does most harm when the data moves again |
| Is the next fault chosen online? | No, a script has all of its passes | A scheduler that runs at each event | The journal, a successor and `shrink` need no change. A pass that is not reached is still the neediest next time |
| Can the store be made to move more? | All clocks run fast, if the plan tolerates over 50% | | 1.7 times the moves at +90%. The heal had run the clock at a tenth of its rate for as long again, and now runs it 10% slow |

## Measurements

Hand-overs in 120 s, as means, two runs at once on four cores of a saturated machine. The first row is a release build, and two of its runs had a bug that was never caught. The others are development builds of the correct store.

| Version | Runs | Begun | Faults on the coordinator | On messages and other nodes | Those in a move that completed |
| --- | ---: | ---: | ---: | ---: | ---: |
| Independent waits | 4 | 33 | 24 | 22 | 10 |
| Passes | 2 | 36 | 14 | 22 | 18 |
| With fast clocks throughout, exposures, and more weight on the coordinator | 4 | 46 | 21 | 30 | 24 |
| With fast clocks for half of the run | 2 | 46 | 17 | 25 | 22 |

Set `h`, on an otherwise idle 32-core machine with 17 or 18 runs at once, alternately, with fresh seeds in each of three repeats. **None of this is a blind result, and no difference in it is beyond noise.**

| Version | Tries | Armed | Caught | In each repeat |
| --- | ---: | ---: | ---: | --- |
| Independent waits | 24 | 15 | 12 (50%) | 5, 5, 2 |
| Passes, with `clock_rate_percent = 10` so that clocks are true | 24 | 18 | 15 (62%) | 7, 3, 5 |
| Passes, with fast clocks throughout | 48 | 27 | 23 (48%) | 9, 2, 12 |

In the repeat that caught 2 of 16, the machine's host gave it under half of its usual CPU time. The correct store passed its 9 runs, that repeat's included.

Fast clocks cost about a fifth more CPU and gained nothing in all. With them h03 and h07 were caught a little more often, and h01, h02 and h08 later or less often. So only half of a run is now hastened. That is a guess from few tries,
and neither it nor the last changes of weights were measured on that machine.

In one run of the nightly plan with `kinds = "all"`, at 1,500 op/s for 100 s on four shared cores, 72 of 95 armed crash points fired (76%). The goal is 80%.

## Wrong guesses

- **That more triggers would give many more hits.** Every fault holds up the one coordinator, so they mostly take each other's time.
- **That more moves would give more catches.** A hastened move has half as many writes in each window, and the tester's own delays stay as they were.
- **That a crash of all other nodes spares the coordinator.** Its own group is among them. Such a fault now comes only first in a pass.
- **That a transition is the store's own only if it is seen in calm time.** A dense run has none, so one version took the hand-over for a provoked transition, and made 41 hits in 69 of them.
- **That the learner would hold under dense faults.** Stalls broke the links between steps, and on fast clocks the rest between two moves became a link.

## What is still missed

Each step meets each class about once in 120 s. A bug that needs one effect at one step, and then luck with the data, is a coin's toss, and only more runs help. A move that has harmed one key may have it overwritten before it is read.
Connections are still not events. The peer of a line that names no node, such as a new replica's, is a guess.
