# Exits and hosts, with and without root

A store that exits may have crashed, or may have obeyed a signal from its host. Linux tells a parent neither who sent a signal nor how another's child ended.

Init had three ways to learn the sender: BPF, two tracepoint counters, and tracing each process that set a handler. The last two miss a signal that `sigwait` or a `signalfd` takes, so a correct store could be blamed ([D-620](bugs/D-620-host-signal-without-bpf.md)). The last also traced nearly every store that ran without root.

## The rule

**Init reports a signal from outside, or that there was none, only if BPF shows it. Otherwise it says that it does not know, and the exit is inconclusive.** The run is then `invalid`, and its reason says to run as root.

| Option | Why not |
| --- | --- |
| Trap `sigwait` and every `read` | It changes the timing of every store, for a rare signal |
| Send SIGTERM at the end of the run, and doubt an exit only if the store answers with the same status | A store's answer depends on its state, and the host may have sent another signal |
| Refuse to run without root | Most runs have no strange exit, and their verdicts need no BPF |
| Delete the ways of seeing a helper's crash without root as well | They observe, and don't guess. Without them a crash passes, or else every store with a shell wrapper is `invalid` |

An exit that a fault or the plan permits is still accounted for, since who caused it changes nothing. Records up to version 5 have the value `unwatched`, and keep the rule that they were judged by.

Cost: without root, a panic that ends with an exit code is `invalid`. It was a store failure.

## Death by a crash signal

SIGABRT, SIGSEGV, SIGBUS, SIGILL and SIGFPE count as a crash whoever sent them. BPF can tell that the host did, and the first design used that. But no daemon sends these to stop a process, and `kill -ABRT` is how this project's audit and tests plant a crash.
Without BPF the same rule would also have made every abort inconclusive, which leaves a user without root no store failure for any crash.

## What no tester can decide

| Case | Why not |
| --- | --- |
| A helper's exit code | `grep`, `test` and a cancelled worker all exit with 1 in a healthy store. Only the store knows which codes mean trouble. A server that fails before it listens is such a helper |
| A crash long after a deviation | The store may have kept the wrong result |
| A polled `io_uring` under a clock jump | The kernel takes its requests with no call, so init can't read a deadline in time. Refusing such a ring would test another store than the user's. The run is `invalid` only if the store also fails |
| Silent corruption by the host | The store's own bug leaves the same bytes |
| A disk that is full, or fails a sync, for a moment without root | Only the store is told, and only root may count another process's failed calls |
| An adapter that crashes during an operation | It was the only observer of the reply |
| The host's kill of an adapter's child, without BPF | The same rule as for a store |

Before Linux 6.15 a supervised server's exit does not cost the pass, as had been suspected: init traces the server. That fails only where `ptrace` is forbidden.
