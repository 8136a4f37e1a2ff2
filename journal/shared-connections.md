# Sharing a connection

## The problem

A packet costs a driver about 18 µs in the kernel, and the store as much. [An earlier entry](tester-cpu.md#rejected) rejected several requests in one packet, since the store ran them one after another.

## The design

The reference store takes `TAGGED n REQUEST`, and answers each as soon as it can. With `multiplex = true` the adapter has one connection to each node, and writes whatever was issued in one turn of the driver. No request waits for a timer.

TCP would still queue new requests behind a lost packet, for seconds after a partition. So a connection that has been silent for 50 ms takes no more, and no client waits for another's attempt to connect.

The store first gave each tagged request a future of its own. Allocating and copying were then a tenth of its profile, so the router now answers straight into the connection's channel. That change was not timed alone.

## Measured

On 32 cores, with starts recorded ahead and `--linger=4ms`, in µs an operation.

| | A connection for each worker | Shared |
| --- | --- | --- |
| The nightly plan's drivers | 34.1, 33.3, 34.4 | 24.2, 22.7, 23.1 |
| Its store | 108, 106, 100 | 91, 83, 81 |
| `bench/driver/fastest.toml`, median op/s of 400,000 | 248,165, in one run with 12 drivers | 399,590, 399,403, 399,579 |
| Its drivers; its store | 33; 40 | 11; 18 |

The store is still the largest consumer in both plans. A third of its samples are in waking threads and switching between them, so its cost follows its batches and not its requests.
`--linger` makes those fewer, but [hides a seeded bug](flat-operations.md#a-wrong-guess). No rate above 400,000 was tried.

The mode was at first off by default, since stores that lack the command must go on working. [A large driver now asks the store](holding-the-rate.md), and its links may be silent for 150 ms. The requests of that time after a lost packet do wait for it.
