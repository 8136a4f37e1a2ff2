# Running a plan on the simulated engine

## Problem

The simulator ran programs exactly, with no tester. A run also needs the controller, nemesis, drivers, recorders, checker and clock, and one seed
must give one history with all of them. They were written as processes, with threads, unbiased `select!`s, hash maps and random ids.

## Making the tester repeat

| Option | Verdict |
| --- | --- |
| Make every `select!` biased, every map ordered and every id seeded, as the driver did | Any later edit to any role could break replay, and only rarely show it |
| Seed tokio with `--cfg tokio_unstable` | Every user's build would need the flag, and it covers no hash map |
| **Define `getrandom` in the program, and seed it in the supervisor's process** | Chosen |

The standard library, tokio and `rand` all draw from that one function, and the standard library calls it through a weak symbol so that a program may replace it.
Tokio also mixes in a count of the generators that the process has made, so each run gets a process of its own. That suits a hunt, which wants one run on each core.
Only threads and the real clock are then left to avoid.

The checker's searches block, and wait for the recorders from their own thread. Making them async would have changed the `Lookup` of every model.
In a simulation their thread takes turns with the runtime instead (`live-check/src/blocking.rs`), and the same code runs on both engines.
