# Looking inside a replay without changing it

## The problem

A simulated run replays exactly, but only with the same programs: with debug logging, 3 of 11 failing seeds still failed. So whatever shows the inside of a run must leave no mark on it.
Two things can be disturbed. One is the guests. The other is the tester, whose tasks are scheduled by tokio, and draw seeded random numbers.

## How observations leave the simulator

| Option | Why not, or why |
| --- | --- |
| As further events | Each event ends a run of the simulator, after which the tester's tasks get a turn. That changes the order in which they are polled |
| Fetched by a task every 100 ms | No stop at a call or a line is possible, and what waits has no bound |
| **In pauses, which the supervisor serves inside `run_until`** | Chosen. A pause takes no event and resets no count, so every other report is what it would have been |

The debugger runs on the supervisor's seeded thread, where each new `HashMap` shifts the order of all later ones. So symbols are resolved by the user's command, and the core file is built from `object`'s plain structures and not by its writer.

A replay that is stopped goes on to the next 100 ms, and compares its trace with the run's. So each look also tests that it changed nothing.

## Probes

Coverage's probes fire once. A probe on each call must stay, and the simulator has its own uses for the same byte: a breakpoint at an atomic instruction or at `rdtsc`, and a jump in place of a system call.
Refusing such functions would have left out the C library's wrappers, and every new kind of breakpoint would have needed a case. Instead the kernel's reads and writes of a probed byte go to a shadow, and it does not know of the probe.

Wrong guesses:

- **A function's symbol is where its calls go.** The first test probed the reference store's `write_atomically`, and saw no call. The compiler had inlined it in every caller but one, which never ran. A missing symbol is an error that the user sees, but this silence would mislead. So inlined copies are probed too, from DWARF.
- **A Go function's first instruction runs once a call.** It runs again after the stack has grown, so the probe is put after that check.

## Core files

The real process of a guest has one thread and also holds the simulator, so the host's own core file is of no use. The supervisor writes one from the kernel's threads and mappings.
It leaves the code out, and gdb reads that from the program, with none of the simulator's breakpoints. A thread that waits in a rewritten call is in a stub with no unwind table, so it is shown at the original instruction.

## A live gdb

gdb's breakpoints are the same probes, and are never removed: a process that has forked since would be left with a breakpoint that nobody knows. The supervisor ignores those that gdb has deleted.
Writes are refused. They would make another run, of which the verdict says nothing.
