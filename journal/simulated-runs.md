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

The first whole run, of five nodes with five kinds of fault, gave the same trace twice with no change to any `select!` or map. A debug build aborts if a role
calls `spawn_blocking`, since such a thread would change a run too seldom for a test of replay to show it.

## Where the agent is cut

| Option | Verdict |
| --- | --- |
| A trait for nodes under the real agent's `HostedRun` | Nearly all of that type is about losing machines, disks and processes, which a simulation can't. Its requests for nodes are one line each |
| A `Cluster` for the nemesis and a `World` for the controller | Both would skip the code that turns a plan into nodes, and the fencing of the nemesis's own late requests |
| **A second agent, which answers the same requests** | Chosen. It shares the fences, the dating of logs and the saving of disks, and the controller has two lines that know of it |

The engine is a field of the plan, and not an option of the command. So validation refuses what can't be simulated at its line, and every plan that a hunt or a shrink saves runs where it was found.

## What a run pins

A real run's folder links to its shipped files. A simulated one copies them, and runs from the copies. A hard link would be cheaper, but `cp` over a program changes a linked file too.
The system's libraries are only hashed, since a JVM would add hundreds of megabytes to each run of a hunt.

Keeping every call would name the exact first difference, but 31 virtual seconds of the reference store made 2 million. The folder has the hash at each 100 ms, and the replay also compares the two histories.

A cancellation is the one input that arrives in true time. The supervisor looks for it at those same steps, and saves the step, so a cancelled run replays too.

## Blame

A simulation that fails is reported as a problem of its machine. The existing rules then excuse every silence and crash after it, and no violation before it.

A store failure is first a lead. The command then runs the plan with no faults, and judges the folder again with that control's verdict among the facts. So `faultline check` reaches the same verdict.
The first control had the plan's whole duration, which for a ten-hour plan that failed fast was absurd. It now has the failed run's.

Replaying every failure would double the cost of a shrink, in which most runs fail. One command replays each signature once.
An interrupted hunt at first went on to replay its runs' failures, and 3 of 75 hunts had not ended 40 s after SIGINT. That this was their cause is likely, and was not shown. [M-301](bugs/M-301-interrupted-hunt-waits-for-a-simulation.md) has the rest.

## Where the tester's time goes

In a profile of the reference store at 100 op/s with no faults, the supervisor had about a quarter of all CPU time. Of that, 30% was its 840 exchanges a virtual second with the simulator,
17% the drivers' loop, which ticks 800 times a second, and 17% writing two copies of the record. A release build was hardly cheaper than a development build.

| Not built | Would save at most, of the whole run |
| --- | --- |
| One copy of the record in simulation | 2%, for a second way to record |
| Running the simulator up to the tester's next timer, and not to the next millisecond | About 4% in the supervisor. Tokio does not tell its next timer, and the drivers' ticks fill most milliseconds |
