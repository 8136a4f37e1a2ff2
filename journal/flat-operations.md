# One task for all of a driver's operations

## The problem

The nightly plan's drivers took 44 to 53 µs an operation, and its recorders 10. The goals were 16 and 1. Half of a driver's profile was user code, with no function over 2.3%: each operation had a task, a timer and three channels.
Seven drivers also paid seven times for waking and committing.

## What each change gained

**The goals are missed.** These are from `bench/driver/steady examples/nightly.toml` with no faults and the FUSE disk, on 32 otherwise idle cores, in µs an operation.

| | Drivers | Recorders |
| --- | --- | --- |
| `8b7b9b7c`, 7 drivers | 52.8, 51.9, 53.6 | 9.8, 9.6, 10.0 |
| One task and reused slots, with the changes to lanes and chasing reads below, 7 drivers | 48.4 | 10.5 |
| 3 drivers, and the store with `--linger=4ms` | 33.2, 34.1, 32.7 | 5.8, 5.9, 5.5 |
| ... and [recording ahead](recording-ahead.md) | 34.1, 33.3, 34.4 | 5.5, 5.2, 5.4 |
| ... with 2 drivers | 29.7, 29.7, 27.5 | 4.3, 3.9, 3.8 |
| ... with 3, and [shared connections](shared-connections.md) | 24.2, 22.7, 23.1 | 5.5, 4.7, 4.8 |

On three busy cores, one full driver of three nodes went from 33.6 to 27.4 µs by the single task alone (one run each).

| Other change | Why | Measured |
| --- | --- | --- |
| A lane may be silent for five usual waits | With a timeout of 150 ms, 7.5 ms made it suspect, and rereads were a sixth of a load with no faults | Not alone. A starved store still provokes rereads |
| A chasing read is held for half of that time, and at most two are chosen in a tick | It left after 4 ms, before most writes were answered. Each leaves alone, and so costs several wake-ups | At 13,333 op/s on three cores, `late-invalidation` showed on 45 keys and not 3, and `follower-reads` on 105 and not 65. One run each |
| A driver that is over 80% busy gives load to the others | Five machines must host drivers beside other roles | Only in a unit test. No run had unequal machines |
| No commit interval after the load | A log's final read is a chain of requests | No gain where the interval was 2 ms already. Not measured at 10 ms |

The default of 8,000 op/s for each driver stays, since it must suit slower adapters too.

## What is left

A full driver with a connection for each worker spends 61% of 30 µs in the kernel, and 44% in `sendto` alone. Those 18 µs are over the goal by themselves. The hottest instructions of the rest are first touches of a slot, a boxed future or a client: cache misses.
With shared connections a driver takes 11 µs at 50,000 op/s and 23 at 13,000. We infer that the difference is wake-ups, since 15 nodes answer at scattered moments.

| Option | Assessment |
| --- | --- |
| Huge pages for the heap | 36.3 µs against 41.6 and 38.5; with shared connections 27.2 against 25.8. Within the noise, so dropped |
| Read replies on a tick, timed by the kernel's receive timestamps | Would remove most wake-ups and widen nothing, but only for an adapter that owns its socket. Not built |
| Rewrite the sessions of group models in the same way | Not done. Each still has a task, and a timer for each call |

## A wrong guess

**That the store's `--linger` was free.** 4 ms took the store from 122 to 113 µs and its disks from 48 to 39, so the nightly plan got it. That plan then passed with `late-invalidation`, which the baseline caught on 21 keys: a leader that sleeps after each batch serves no read in the 1.5 ms that it is stale.
On three cores the same build showed 45 keys without the linger, and none with it. The plan no longer has it.

## Each model

`bench/driver/models`, one run each on three busy cores, where the store limited every rate. Differences between the builds are within the noise, which was as much as a third.

| Model | Driver's µs, before; after | Seconds after 7 s of load, before; after | Bytes an operation in one copy |
| --- | --- | --- | ---: |
| Register | 45; 50 | 7.2; 5.4 | 14 |
| List | 76; 59 | 2.9; 3.4 | 20 |
| FIFO queue | 39; 31 | 4.4; 3.8 | 13 |
| At-least-once queue | 62; 47 | 7.6; 7.9 | 13 |
| Lock | 42; 44 | 1.7; 1.8 | 17 |
| Log | 80; 89 | 6.1; 6.0 | 280 |
| Transaction | 74; 70 | 2.3; 2.0 | 146 |
| Watch | 68; 79 | 2.8; 2.7 | 94 |
| Weak reads | 43; 48 | 2.6; 3.0 | 27 |

The reference store's adapter read a list or a poll 512 bytes at a time, and parsed it from its start after each. That was fixed after these runs, and its gain is not measured.
