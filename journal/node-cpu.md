# The CPU of inits, disk daemons and the agent

Under `kinds = "all"` these took over half of the tester's CPU. The goals were 0.2 cores for the whole tester with three nodes at 2,000 op/s, and 10 µs an operation for the
nightly plan's daemons. **Both are missed.** What is left is mostly wake-ups that the store itself causes.

`bench/node-cost`, release builds, alternately, on two saturated cores of a busy VM. These are not a quiet machine's figures. "After" lacks that day's work on drivers and recorders.

| | `8b7b9b7c` | After |
| --- | --- | --- |
| `faults --seconds 20`: faults injected | 33, 32, 56 | 43, 58, 56 |
| Inits, cores | 0.42, 0.39, 0.40 | 0.19, 0.18, 0.13 |
| Daemons | 0.11, 0.13, 0.11 | 0.12, 0.13, 0.08 |
| Agent | 0.05, 0.06, 0.06 | 0.05, 0.04, 0.05 |
| The whole tester | 1.05, 1.06, 1.01 | 0.86, 0.82, 0.70 |
| `nightly --seconds 5`: daemons, µs an operation | 25.4, 22.1, 21.9 | 23.2, 19.1, 20.9 |

## Each change

The changes were not timed one by one. A share is from a profile of the process before the change, so it is the most that the change could gain.

| Change | Share before |
| --- | --- |
| Listeners through `sock_diag`, and not `/proc/net/tcp` | 70% of the inits |
| The search for a listener's owner stops when it is found, and is skipped for a disk fault that is not yet met | 2% |
| A trap that alone wakes init skips init's other tasks | 3% |
| A table of connections for each namespace | 1% |
| The agent waits on a pipe for a trigger, and does not ask every 2 ms | Not separable. A firing is seen 1 ms sooner on average |
| The relay does not poll for a heal every 5 ms | Up to 15% of the agent. Holds now use as much |
| A remount does not zero the FUSE library's buffer of 16 MiB | 8% of the daemons, under faults |
| A held sync moves a `timerfd`, and does not wake the timer thread; names of repeated requests are cached | Together, the 9% in the last row above, which is near the noise |

A commit went from four wake-ups of the daemon to three, from which we expected a quarter. On saturated cores a wake-up needs no interrupt of an idle core, so the gain may be larger on an idle machine.

Time to inject and confirm a fault, in one run of each build, the later at `opt-level=1`:

| ms | Before | After |
| --- | --- | --- |
| Kill | 46 | 11 |
| Power loss, with its remount | 139 | 26 |
| Wipe, truncation, bit flip | 65 to 77 | 31 to 33 |
| Clock jump; its heal | 56; 46 | 9; 4 |
| Connection reset | 24 | 5 |
| Cut | 2 to 11 | 4 to 6 |

## What is left

- **Inits: trapped timed waits.** With `clock-rate` in the plan, every wait with a timeout goes to init and back, even while the clock is true. Listing sockets is now under a tenth of an init's profile,
  and most of the rest is traps. Only converting waits in the store's own process would remove them.
- **Daemons: three wake-ups a commit,** for the write, the sync and the end of its latency. The daemon's own code is a small part, spread over many functions.
  In an earlier prototype, the kernel's write-back cache added a request to each commit, and passthrough halved the cost but hides writes, so no overwrite could be undone.
  Pinning a daemon and its store to one core saved a quarter to a half, and takes away the store's parallelism. None of these was built.

## The FUSE disk against ext4, at equal latency

The published p99 of 5.6 ms against 22.5 ms compared ext4, whose syncs get no added latency, with FUSE at 1 to 5 ms. `bench/node-cost disks` adds none to either.

| 10,667 op/s, three runs | Median, ms | p99, ms | Daemons, µs an operation |
| --- | --- | --- | --- |
| ext4 | 13.3, 11.3, 11.3 | 36.9, 36.9, 45.1 | |
| FUSE | 13.3, 11.3, 9.2 | 36.9, 45.1, 45.1 | 15.1, 16.6, 16.5 |

No difference shows. But the two cores were saturated, so one of a millisecond would not. Ext4's own CPU is the kernel's, and is not counted.
