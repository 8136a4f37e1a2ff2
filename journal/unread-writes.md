# Writes that nobody reads

A write that is overwritten before any read can be lost with no trace. In the nightly plan that was 25% of the acknowledged writes, although the generator [already sent reads after writes](driving-load.md#half-the-writes-were-never-read).

## Where they came from

We sorted the unread writes of exported histories by key, by driver and by overlap. There were three causes.

| Cause | Fix |
| --- | --- |
| The generator called a value read as soon as a read of it was *drawn*, and knew nothing of its own writes in flight. On a hot key the next write was always under way | A write waits until a read that followed the last write has been *answered* |
| A driver does not know of the others' writes | A write of a shared key is read at once, and drivers take turns at overwriting a hot one |
| After an election, each lane that recovered made every waiting key due for a retry. One key got seven writes in 60 ms | A retried write gets 100 ms to be answered |

We had not expected the third. With the first two fixed, it was most of what remained.

## Results

Runs of 30 s on seed 1, one each, with development builds on two shared cores. Each column includes those to its left, and the nemesis changed between them too. The nightly plan was not run again.

| Plan | Before | Wait for the read; turns | One retry at a time | The budget below, and 1 race in 50 |
| --- | ---: | ---: | ---: | ---: |
| `examples/refstore.toml` | 14.9% | 6.3% | 5.3% | 3.9% |
| `bench/blind/plan.toml` | 16.3% | 5.6% | 5.1% | 3.8% |
| `bench/blind/plans/sharded.toml` | not measured | 13.3% | 5.6% | 4.6% |

## Reads are a budget

The mix fixes the number of reads. Of 100 operations, 50 are reads, and 35 are writes and deletes that each need one. The reads after a fault took another 20.
They fit only because a read can do both jobs, so a write-once key is read before its next write only if nothing has read it yet, or if reads are to spare.

Our first version overspent. Swaps advanced the ring of write-once keys, so each cost a read that it did not need. A write that was put off became another read of the same hot key.
In a simulation of two drivers for 200 s, 9.7% of writes went unread, which the short runs did not show. A swap now goes to an old key of the ring, where it checks a cold value for nothing, and
a write that is put off gives its place to a read that is needed. With those two, and 1 race in 50 in place of 1 in 32, the simulation gives 3.7%.

## What it costs

A hot key takes one write for each write and read in turn, so the eight hottest keys get about half as many writes as before. The rest go to cold keys.
Races between writes are a test too. So swaps are never put off, and nor is one write in 50. In the simulation 7.4% of writes overlap another on their key.
A mix with no more reads than writes has no reads to spare, and its share of unread writes rises with the number of faults.

## Nodes outside a key's shard

No request ever went to one, so a node that routes by an old map could not be seen to. They now get a share of the load, and most of it goes to nodes that have just left the shard or been cut off.
The store owes no answer there, so these requests start no wait for recovery. In one try, blind bug `h01` was then caught after 3.4 s.
