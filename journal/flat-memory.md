# A checker whose memory does not grow with the night

## The problem

A night is 864 million operations, and a checker's machine has 4 GiB. By extrapolation from short runs, one checker of two needed 2.4 GiB for registers, over 7 GiB for lists, and a replacement 2.6 times as much.
The goal was 1 GiB for each role. Four things grew:

| What | Why it is kept | At the end of a night, for one checker |
| --- | --- | --- |
| Unknown writes | Any may be read hours later | 11 million, at about 100 bytes |
| Lists, and their appends that no read has seen | Each is read again after the last heal | 9 million lists |
| Retired key groups | The same | Millions of summaries, and 185 bytes an operation on disk |
| Groups in use | A group is checked whole | About 500 bytes an operation of each open topic of a log |

## Decisions

**One temporary B-tree for each reading of the record** (`analysis/src/streaming/disk_map/`). A reading has 256 MiB. When a kind of state outgrows its share, the least recently used part moves there.

| Option | Assessment |
| --- | --- |
| Forget what is old | A store that applies an unknown write late would be accused of inventing a value |
| Keep only a position in the record | Each look-up reads a chunk of 4 MiB, and cold keys need thousands a minute |
| A log with an index in memory | The index still grows, by 12 bytes a key, and a list that is evicted again leaves garbage |
| An LSM tree, such as fjall | It has threads and syncs, and a simulated run allows neither |
| **redb, in one transaction that is never committed** | Chosen. Pages change in place. It verifies checksums only in recovery, so we keep one for each page in memory |

**An old unknown write is looked for only when a window has no order.** A read of its value makes the window illegal, so nothing is missed, and the usual path has no look-up.

**A certificate on disk is sealed.** Only the verifier may make a certificate, and a deserialized replay deliberately certifies nothing. So the verifier tags each state that leaves memory with a keyed hash whose key stays in the process.
A state that is lost, stale or used twice gives digests that do not add up to the record's.

**A checkpoint leaves out what is on disk.** Copying gigabytes every minute was the alternative. A resumed reading then follows only the keys that it has, and new groups. It never starts a second reading of the record for a suspect, since the whole reading
gets there as soon. If keys were left out, the final reads wait for the whole reading. Five million registers on two checkers all fit, so that applies to lists and groups.

**A retired group's history is compressed, and not summarized.** A summary that is enough for a pass needs a proof for each of 13 models. zstd took the file from 185 bytes an operation to 31 for transactions and 54 for logs, and it still grows with the night.

**`faultline-verify` reads a long record several times,** for one part of the keys each time, and shares none of this code.

## A wrong guess: that the replacement's memory was its two readings

The benchmark's generator, which holds 150 MB, took 3.8 GB. Operations are aligned to cache lines, and glibc can't reuse a freed block for an aligned one of the same size, so each batch left a hole among the small allocations.
A checker allocates its batches in the same way. It now maps blocks from 128 KiB up: after a tenth of a night of registers that took it from 340 to 205 MiB, with the same 36 s of CPU.

## What is left

- A list costs a checker 8 µs an operation, a register 1. The profile is flat: an eighth in `malloc`, and a tenth in hashing each list that is read. So a late replacement takes about an hour, which is also the controller's limit on waiting for it.
- A log's final reads poll each partition of a topic in turn. In a run of 880,000 operations on a loaded machine they went at about 1,400 a second, and had not ended after two minutes.
- `faultline-verify` was run in parts only on small folders. Its memory for a night is worked out from the types, and was not measured.

## A night of registers

`cargo run --release -p analysis --example live-night register`, once, on a loaded machine. A second reading resumed from a checkpoint of 113 MiB at 80%, and was dropped at 90%.

| Share of the load | 10% | 20% | 40% | 60% | 80% | With two readings | 100% |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Resident MiB | 205 | 221 | 228 | 251 | 257 | 551 | 290 |
| Temporary file, MiB | 47 | 117 | 253 | 391 | 529 | 529 | 672 |

Checking the final reads took 4 s of CPU, and the conclusion 5 s. [The benchmarks](../docs/results/benchmarks.md#a-nights-volume) have the other models and real runs.
