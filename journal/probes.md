# Measuring latency and recovery by probes

## Problem

The load avoids a node that is silent, and stops when the store holds its workers. So the record has a few slow operations for a stall that would have delayed hundreds (coordinated omission).
Two estimators filled the gap, one in the driver and one in the verdict, from the rate at which requests had been sent before the stall. Each had its own thresholds, and they had to avoid counting a stall twice.
They missed a node that had never been prompt ([G-610](bugs/G-610-always-slow-node-is-avoided.md)) or was slow from its restart on, and a driver that lagged estimated too little. Slow requests that a lag explained were left out, so a slow store passed 4 of 13 runs on overloaded cores.

Recovery had the same gap. A store that held every worker was sent nothing as its limit ended ([G-611](bugs/G-611-held-requests-hide-a-slow-recovery.md)).

## Options for latency

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| A reserved connection for each node and shard | 15 nodes and 5 shards need more connections than a small plan has workers. One lost request would hold its connection for a whole timeout, and make every probe of that time slow |
| An equal rate for each node and shard | A cold shard would weigh as much as a hot one, so the percentile would no longer be that of the plan's load. A group model can't make a call of a given kind at will |
| A schedule for each worker, as in wrk2 | It blames the store for a plan with too few workers, and does not see requests that the load sends elsewhere |
| Probes that come due at the plan's rate, and take the load's next operation at its first choice of node | Chosen |

A probe whose lane takes the request has that request's outcome. One whose lane is full waits there and is never sent: it is slow if the lane gives no prompt answer for a whole limit while it holds two real requests.
So a stall is bounded by measured requests, and weighed by the clock.

A lag of the tester can make a prompt store look slow, and can hide a slow one. Every probe that it delays or drops now counts against a pass, and none against the store. The cost is that a driver which stands still for over 1% of the fault-free time makes a run with a 99th percentile `invalid`, which it did not before.

## Measurements

The percentage of slow probes in the driver's tests, on a paused clock, with a limit of 100 ms. One node of three stalls for 800 ms of every 2 s, so the true figure is 11.7.

| When an operation takes its probes | 50 workers | 8 workers | No rate, 8 workers |
| --- | --- | --- | --- |
| When it is sent or refused | 10.8 | 6.5 | 6.7 |
| When it is drawn | 9 to 15 | 9 to 15 | 9 to 15 |

The first was a wrong guess. A refusal comes at once and a send only after a commit, so with few workers the sends took most of the probes. The second row gives the bounds that `tests/driver/probes.rs` asserts, for seven workloads.

A second wrong guess was that a probe which the tester could not send says nothing of the store. In a real run on a busy disk, the store held every request for 425 ms while the drivers sent almost nothing, probably because the recorders waited for the same disk. That dropped 135 probes from the sample.
Such probes now count against a pass if at least two calls are overdue.

Sessions that stay at one node are held up together, and their turns go to others. So each gets its share of the probes while its lane is stalled. That weighs a node by the sessions that are there, which is more than its share if sessions linger at a slow one.

## Recovery

| Option | Why not, or why |
| --- | --- |
| Count a request that is still waiting | It blames a store that lost a request of its first moments, and would have served a later one |
| Reserve workers | A write in every tenth of the limit takes 10 workers of each driver, for the whole run |
| Abandon a call that is older than the limit | Chosen. It costs nothing while the store serves. The proof then takes about one more limit |

A wrong guess was that only writes need probing. Most group models read before they write, so with every read held, no write had begun. Reads now count for those models.

## Old runs

Their folders have no probes, and keeping both estimators for them would have deleted nothing. So a run of record version 5 keeps the conclusion of its `result.json`, and is `invalid` if that is missing.
