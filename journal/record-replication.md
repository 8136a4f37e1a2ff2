# Replicating the record without consensus

A start must be on two machines before its request leaves, any one machine may be lost with its disk, and a loss beyond
that must never go unnoticed.

## Three things that were not needed

**Versions of a frame.** A stream has one writer, and a replacement driver opens a new stream. So frame *n* has one
content for ever, any copy with a good checksum is right, and recorders need no epochs, truncation or reconciling.

**A list of where everything is.** The first design kept every segment, and every restored copy, in the coordination
store. But only the latest segment decides whom to fence. For the rest, asking the recorders is both simpler and truer,
since a list says where frames *were*. The price is that a reader that has lost its source asks all live recorders.

**Fences on disk.** The usual design writes a fence to disk so that it survives a restart. That protects nothing if
the disk may come back empty or old, and it may. So a recorder never restarts: its name is claimed once, its
promises live in its process, and its successor has a new name. The price is that a restarted machine's
intact files are not used during the run, so two recorders of one stream that crash together make a gap even if
both disks are fine. Reading the run's folder afterwards does use them.

## Where a dead driver's stream ends

The furthest end among the fenced copies may be on one recorder only, as it was never acknowledged. Close the stream
there and lose that recorder, and the record has a gap although no request is missing. The nearest provable end
would avoid that, but leaves no margin if a recorder understates. So the stream manager fences, copies the furthest frames,
fences again, and closes at the second answer. A recorder whose disk has lost its last frame is left out of the
count when the others are enough.

## Two of two, or the fastest two of three

`cargo run --release -p recorder --example load -- --seconds 12 --fault freeze --copies N`: 40,000 op/s from
2,000 workers in 5 drivers, 4 recorder processes on one disk, one of them frozen after 4 s. The machine was loaded, which explains most of the tail latency. Three runs each, alternately.

| | Median wait, ms | p99, ms | Longest, ms | Recorders' CPU, µs/op |
| --- | --- | --- | --- | --- |
| 2 of 2 | 3.8, 3.9, 4.6 | 27, 19, 102 | 324, 328, 338 | 14.9, 17.9, 15.6 |
| 2 of 3 | 3.7, 3.9, 3.7 | 16, 53, 47 | 46, 76, 70 | 23.4, 23.5, 24.9 |

A third copy removes one stall of a third of a second, and costs half as much again for the whole run. That stall holds each
worker once, which is under 0.1% of a minute's starts. So two of two is the default. The target of 50 ms at p99 was missed
in one run of three by each, on that busy machine.

On an idle machine [both meet the target](earlier-figures.md#the-record), so the choice stands.

## NATS JetStream

Both ran 40,000 op/s in five streams for 12 s on an idle machine, with one server failing after 4 s:

```console
$ cargo run --release -p recorder --example load -- --seconds 12 --commit-ms 10 --fault freeze --copies 2
$ cargo run --release -p recorder --example jetstream -- --seconds 12 --commit-ms 10 --fault freeze
```

| | Fault | Op/s | Median wait | p99 | Longest | Servers' CPU, µs/op |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| Two copies | freeze | 39,764 | 10.8 ms | 13.3 ms | 326 ms | 5.9 |
| | kill | 40,000 | 11.1 ms | 13.2 ms | 31 ms | 7.0 |
| Two of three | freeze | 40,000 | 10.9 ms | 12.9 ms | 30 ms | 9.1 |
| | kill | 40,000 | 11.1 ms | 13.1 ms | 32 ms | 9.7 |
| JetStream | freeze | 28,458 | 14.0 ms | 6.3 s | 6.3 s | 28.6 |
| | kill | 36,041 | 14.2 ms | 6.0 s | 6.0 s | 30.3 |

JetStream (2.12.1, three replicas, `sync_interval: always`) got the same frames at the same cadence, from
`crates/run/recorder/examples/jetstream.rs`. Its ordinary wait is close to ours. It lost on two counts. It took four to five times
the CPU, with nobody reading. And when a stream's leader died the stream stood for six seconds, even
after a kill, which our writer learns of from the closed socket. A stream with one writer needs no election: the writer is its leader.
We did not try to shorten JetStream's timeouts.

## CPU follows commits, not operations

The same command for 6 s with no fault, one run each:

| `--commit-ms` | Median wait, ms | Recorders' CPU, µs/op | Writers, tail, stream manager and the load itself, µs/op |
| --- | --- | --- | --- |
| 1 | 2.9 | 20.1 | 9.0 |
| 2 | 3.4 | 15.5 | 8.2 |
| 5 | 6.5 | 9.0 | 6.8 |
| 10 | 11.5 | 6.2 | 6.9 |

The suspects were growing the file at each commit, and opening it by name each time. A throwaway loop of small writes and
syncs cleared both: the cost is the sync itself, and neither writing the file in advance nor keeping it open changed
it by more than the noise (on an ext4 with no journal; one with a journal may differ). So neither was built, and opening
by name stays, since it is what notices a deleted folder. Only the commit interval matters, and a workload with 50 ms between
a worker's operations can afford 10.

## The simulation

The real writer, recorder, stream manager and tail run on one thread under a paused clock, behind two traits. Faults are
crashes, a machine with several roles, wiped, rolled-back, damaged and full disks, a return with an old disk, freezes,
one-way cuts, and a driver that is taken for dead and carries on. `SEEDS=0..2000 cargo test -p recorder two_of -- --nocapture`:

| | Operations | Faults | Streams fenced | Runs with a gap | Losses unnoticed |
| --- | --- | --- | --- | --- | --- |
| 2 of 2, one fault at a time | 2,939,836 | 6,000 | 2,565 | 0 | 0 |
| 2 of 3, one fault at a time | 3,117,376 | 6,000 | 2,419 | 0 | 0 |
| 2 of 2, ten at once | 688,287 | 20,000 | 4,967 | 1,623 | 0 |
| 2 of 3, ten at once | 758,446 | 20,000 | 4,633 | 1,244 | 0 |

It found no bug in the protocol, which is a reason to distrust it. So it must also catch three deliberate bugs: a forgotten fence, a
fence answered from a damaged disk, and a store that writes without comparing. The oracle was also too lenient at first: a gap in
one stream excused a loss in another. The table is from the stricter one. The simulation does not interleave the threads inside one
recorder, and its disk never loses a write that it has confirmed unless a fault says so.
