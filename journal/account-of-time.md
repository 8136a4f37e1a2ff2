# One account of a load's time

## The problem

Seven files each decided which time counts as load: the controller's deadline, its idle stretches, its settled reads, its early drains, the rules on the load, the rule on restores, and the rules for a harmed segment.
No event recorded a suspension, so the verdict took idle time for load, and the controller kept three counters that a successor knew only in part. Independent testers showed five wrong passes from that:
[X-102](bugs/X-102-drain-of-a-lost-controller.md), [X-107](bugs/X-107-made-up-load-without-faults.md), [X-201](bugs/X-201-no-settled-reads-after-idle-time.md), and [X-211 and X-506](bugs/X-211-idle-time-paid-for-load.md).
A busy host also left load unsent and made faults misfire, and [neither was made up](bugs/X-802-starved-load-not-made-up.md).

## The design

`results::account::Account` is a pure function of the record's events. The controller, the verdict and `faultline-verify` ask it. A record with no suspension in it is judged as before.

| Choice | Instead of | Why |
| --- | --- | --- |
| The controller logs a suspension before it tells the drivers, and its end after they have resumed | The drivers log it | A successor must know why the load is suspended, to repeat the reads. Any error makes the load longer, never shorter |
| An end names its suspension by its start | Pairing events by order | Two controllers' streams have no common order |
| Time in which the drivers probe counts towards the duration | Making it up | Old records have such events, and must keep their verdicts |
| The rules for a pass know nothing of starvation. The controller sends more load until they hold | An allowance for starved time | No rule gets looser |
| Unsent load is logged only for starved time | Logging every sample | A calm run's record stays as it was |

The end grows throughout a suspension. The nemesis used to begin its last recovery window again whenever the end moved, which would have interrupted its hold. It now waits until the hold is lifted.

## How much starved load to make up

A black box does not say whether load was unsent because of the host, or because the plan's rate is too high anyway. Three bounds keep such a run short. Their constants are guesses, and [one run](bugs/X-802-starved-load-not-made-up.md) suggests that they are too tight.

1. A starved second is worth at least the cube of the machine's share, and at least 5%. At 97% that extends a load by under a tenth. A linear bound is too tight: with 45% of the CPU time, one test left 66% of its load unsent.
2. The load is made up in full only until it has lasted three times its duration. It goes on to ten times only for what a pass still lacks.
3. A load that would be too light even then is not extended at all.

The first version had only the first bound. It was tried with six runs of up to five nodes at once, on four cores of which a neighbour took 55%. That is about 0.3 cores for each.

| What was wrong | Seen | Bound |
| --- | --- | --- |
| Runs that starve each other keep each other going | Loads of 10 s took 100 to 160 s, and 6 of 21 tests had not ended after 240 s | 2 |
| A run may leave 5 s of load unsent, whatever its length, and more load uses that up | A load of 3 s that always passed was extended, and was `invalid` with 88% unsent | 3 |

Another wrong guess was that the lag of the agents' reports does not matter. In simulation, the load then ended with 94% of its requests. Samples that await their reports are now taken to be as starved as the last known one.

So a run can be `invalid` for unsent load on a starved host before `tester.max_extension` is spent. Its reason is then the ordinary one, and a note names the starved machine.

## Faults

An episode that misfired in starved time is journalled as retried, with `was_starved`, and uses no retry. So is a required one that the store did not reach. One that a probe saw fail is [not](bugs/Y-703-broken-fault-was-repeated-for-starvation.md). A turn gets at most 12 such attempts, or 4 if it has retries as well:
a fault that can never work would otherwise take all 30 minutes to be reported on a host that is never calm.

## What it costs

- On a busy host, an adapter or a tester that is too slow can't be told from a starved one. Its load is made up, and the run may pass with all of its operations at a lower rate, which the headline gives. That rate must [still reach `min_rate`](bugs/Y-601-made-up-load-waives-min-rate.md).
- A night on a host that is often starved may use all of `tester.max_extension`.
- The time for which faults are only held, while a driver suspects a loss, is not made up. A store that is often late would never finish.
