# What a night costs the controller and the nemesis

## The problem

A night has about 12,000 episodes, 36,000 faults and some hundred thousand events. In runs of 90 minutes the controller grew by 1.5 MiB a minute and tripled for the verdict ([X-816](bugs/X-816-controller-grows-with-the-night.md)),
and several of its steps read the whole run ([R-121](bugs/R-121-whole-log-read-again-and-again.md)). The account of time was added after those runs, and was rebuilt from all of its events several times a second.

## Two ways to have a night in minutes

| Method | Has | Lacks |
| --- | --- | --- |
| `NIGHT_SECONDS=10800 cargo test -p controller --lib the_cost_of_each -- --ignored --nocapture` | The real controller and nemesis in their simulation, on seven machines that are always starved. An hour has 7,800 episodes, four times a night's pace | The real event log, a failure, and real evidence |
| `cargo run -p verdict --example long-run SHORT NIGHT 360` | A real run's episodes and events, repeated. Ours was 3 minutes of the nightly plan at 400 op/s with a quarter of the CPU time taken, which gave 11,865 episodes and 128,707 events | The operations, so the verdict is `invalid` with a reason for every later fault |

The simulated engine was tried first. It ran the nightly faults on three nodes at about 7 times real time, which is too slow.
The first try of the controller's simulation took over 7 minutes for half an hour. That was its model of a driver, which repeats all of its past in each report once it has gaps.

## Figures

All are of the debug build, on a busy machine. The CPU seconds for each quarter of an hour of the simulation, from one run of each build:

| Quarter | 1 | 2 | 4 | 6 | 8 | 10 | 12 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Before | 12.6 | 14.1 | 17.5 | 16.1 | 22.4 | 17.7 | 19.6 |
| After | 10.9 | 12.1 | 9.3 | 11.3 | 8.8 | 11.2 | 10.6 |

That gain is the account's, since the simulation has no failure and no incident. An hour of it, twice with both builds side by side, took 103 and 96 s and 691 and 678 MiB before, and 72 and 74 s and 386 MiB after.
The verdict took 6.4 and 4.5 s before, and 5.8 and 4.4 s after. In the long runs it took 6.5 s before and 14.2 s after, by the clock and beside different builds and tests, and that pair was not repeated.

The generated night of six hours, whose `result.json` is the same from both builds:

| | CPU s before | After | MiB before | After |
| --- | ---: | ---: | ---: | ---: |
| `faultline check` | 6.4, 6.3 | 4.4, 5.6 | 720 | 369 |
| `faultline check --out` | 22 | 14, 17 | 1,395 | 546 |
| `faultline-verify`, of a result that claims no pass | 5.6 | 3.5 | 452 | 156 |
| `faultline report` | 12 | 8 | 712 | 361 |
| `facts.json`, MB | | | 111 | 53 |

The other changes were not measured apart. Their tests count what is read and written.

## Decisions

**The events that a process has read are compressed in pages of 256 KiB.** Dropping them was the alternative, but they are the only copy if the recorders are lost. Keeping them parsed makes a whole read cheap, and was most of the growth.

**A large `confirmed.json` is appended to, and rewritten once that has doubled it.** Refreshing it less often would delay an excuse, and each new failure asks for a refresh anyway. A second file would need the archive and the fetch to keep two files in step.

**The nemesis keeps a second schedule state, which follows the journal up to its last batch.** A copy of the live state before each batch would also have what outages added to it. The second state is exactly what a whole replay gave.

**The live view's whole judgements are rationed, and not made incremental.** They are the verdict's own rules, and a second form of each could disagree with the first.

A wrong guess: that the verdict itself was quadratic. It takes seconds for a night. Only the rule for hangs needed a new algorithm, and that was found by reading.

## What is left

- Missed limits, hangs and the excuses of a violation are still judged from the whole run. Each is done at most 240 times in a time as long as the load so far, apart from a burst of five and from each new violation.
- After a run's first failure, each controller and the user's command hold the journal and the nodes' events, parsed.
- A takeover reads the whole run once in the nemesis, and the events four times in the controller.
- Each readiness check walks all earlier exposures to disk faults (`verdict/src/attribution/exposure.rs`). The nightly plans have none.
- The controller's memory with the real event log has not been measured at a night's size.
