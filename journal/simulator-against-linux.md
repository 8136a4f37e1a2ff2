# Holding the simulator to Linux

## Problem

A tester ran small stores on both engines. Six broken ones passed only in simulation, and eight correct ones were blamed only there. A review found six more differences. In each, a call succeeded and did something other than Linux does.
The simulator's rule that an unknown call ends the run did not help, since every one of these calls was known. [The bugs](bugs/README.md) are X-301 to X-316, X-507, X-956 and X-958 to X-961.

The rule is now: a call or a flag whose effect could change a verdict is emulated, or ends the run by name.

## What a reading of every call found

The first three were tried in a real node.

| Accepted and ignored | What it hid or caused | Now |
| --- | --- | --- |
| No `SO_REUSEADDR` | After a kill, a real server can't bind its port for a minute | Emulated, for the connections that a listener accepted |
| A file's or a directory's mode | A real node has no privilege, so reopening a read-only file for writing fails | Emulated |
| A port below 1024 | A real node can't bind it | Emulated |
| The end of a mapped file | A store that maps a truncated file dies of SIGBUS | Emulated |
| Time, for a mapped page | It was never written back, so a power loss could take it after an hour | Written back within a minute |
| `SO_LINGER` with a time | `close` blocks in a partition | Emulated |
| A deadlock in `F_SETLKW` | A store that gives way at `EDEADLK` hung | Emulated |
| `MSG_PEEK` with `MSG_WAITALL`, `accept` at `EMFILE`, a directory whose name is not UTF-8 | A short read, a dropped connection, `ENOENT` | Emulated |
| `RLIMIT_FSIZE`, `RLIMIT_CPU`, `RLIMIT_AS`, `RLIMIT_DATA`, `TCP_NOTSENT_LOWAT` | Errors, signals and full sockets | End the run by name |

These are still ignored:

| What | Why |
| --- | --- |
| Priorities, affinities, `mlock`, `fadvise`, `readahead`, `EPOLLEXCLUSIVE`, Nagle's algorithm, corks, `TCP_DEFER_ACCEPT` | They change only timing, or allow what happens without them |
| `MADV_DONTFORK`, `RLIMIT_NPROC` | They could hide a crash, but one that needs no fault, so any real run shows it |
| `sendfile`'s pages in a pipe or a Unix socket | It could hide what [X-956](bugs/X-956-sendfile-copies.md) did, between one node's processes. Not done |
| Computing, under `objectives.recovery` | A slow replay of a log passes. But most of a recovery is timeouts, which a simulation does test, and its result says that it knows nothing of latency |
| The true rate of `alarm` and of socket timeouts under `clock-rate` | They drift with the monotonic clock, as on a machine whose oscillator is wrong. The real engine can't make them |

## TCP

Three bugs had one cause: the connection had fixed buffers, a fixed timeout and no congestion window.

| Option | Verdict |
| --- | --- |
| Drop packets at a full queue, as the real relay does, and halve the window | The receiver keeps nothing after a gap, so each loss resends a window. It would need selective acknowledgements. Not built |
| Estimate the round trip from acknowledgements | It needs timestamps or Karn's rule, and a receiver needs its own estimate. The simulator knows each packet's time already. Not built |
| Send only while the link's queue is short, with no window | A bulk transfer would leave a second connection one segment for each round trip. Not built |
| **A window that follows the link's queue, and timing from the last packet in each direction** | Chosen. Buffers follow the window, so one rule also decides when a socket fills |

A wrong first version grew by two segments for each round trip once the queue passed 50 ms. A slow start sends in bursts, so the queue passes that long before the link is full. Ten seconds' worth of bytes took 23.9 s at 10 Mbit/s and 400 ms each way. The window now grows by a quarter there.

| | Real | Before | Now |
| --- | --- | --- | --- |
| 14 MB over 10 Mbit/s, 120 ms each way | 13.4 s | 50 s | 12.7 s |
| What a quiet connection takes in a partition | 95 KiB | 2,048 KiB | 85 KiB |

A loss does not shrink the window, so a lossy simulated link is faster than a real one. That errs towards no blame.

## Cost

Virtual seconds of load for each CPU-second, with the old and the new simulator under one debug build of the rest. Each example ran for 30 s at 60 op/s, with seeds 1 to 3, alternately, four at a time on four cores of a busy machine.

| Example | Before | After |
| --- | --- | --- |
| `refstore` | 3.86, 3.34, 3.15 | 3.23, 3.57, 2.50 |
| `etcd` | 2.33, 2.35, 2.33 | 2.87, 2.46, 2.20 |
| `nats-sync-always` | 2.52, 1.96, 2.48 | 2.16, 2.10, 2.05 |
| `redis-sentinel` | 5.12, 5.15, 4.62 | 5.30, 5.06, 4.93 |

The means change by -10%, +7%, -9% and +3%, which is within the spread between seeds. Each seed's trace has changed, so the two columns did not meet the same faults.

## What clears the emulator

A control has no faults, and nearly all of these bugs needed one. So a control shows only that the store runs in the simulator, and a simulated `store-failure` now says so. What tests the simulator's faults is a comparison with something else:

- `sim-runtime/tests/simulated/linux.rs` runs the same programs on Linux and in the simulator. It has no faults.
- The audit runs its cheats with `--engine real` and `--engine simulated`, and requires of each the verdict that it deserves. It missed these bugs because no cheat had them.
- A hunt replays each simulated failure on the real engine. That can show a false blame, and never a wrong pass.
- Both engines make their decisions about durability in `disk-model`. X-314 was in the order of the calls to it, so sharing the model is not enough.

No test yet cuts the power at each call of one program on both engines, or compares what a connection delivers around a partition.
