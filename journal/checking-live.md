# Checking a run while it runs

## The problem

The first checkers held every operation and checked at the end. A bug that fired after 2 s of `examples/refstore.toml` was reported after 31 s, and in a nightly run it would have waited
six hours. Two minutes of the nightly plan already took 1.2 GiB. With live checking, the first witness for five seeded bugs came after 0.7 to 19.3 s.

The figures for wrong guesses are from drafts, on a loaded machine unless they say otherwise.

## The design

The obvious design is a second, incremental checker, which keeps the set of states that a key could be in. It would have
to be as clever as the first and be trusted as much, for four models. We did not build it. Instead:

1. **The streaming check can only certify.** Each round, the ordinary checker is shown a key's *window*. The verifier replays the
   front of the order that it finds, and those operations are dropped. A pass still rests on nothing but that replay.
2. **The streaming check can't report a violation.** A window with no legal order only marks its key as suspect, and the key is rechecked from the record.

So the verdicts are those of offline checking by construction, and the choice of which operations to drop affects only speed. A test compares the two on 2,100 histories with faults, and has never failed. Every mistake below was found by a second
test, which demands that a *legal* key is never read again.

## Which operations can be dropped

The operations that stay in the window must still allow every state that the key could be in. For a register, a block (a write and what saw it) is
final once one of its operations precedes a later block's that is itself over. Three wrong guesses:

- **"A block ends when its first operation does."** A pending write that only a pending swap used has no end, so it was
  never final, and one key held 23,535 of its 30,000 operations. It now counts as part of the next block.
- **"Blocks are independent."** Not within a chain of swaps. We had placed a write and left open the swap that followed it.
  A later read then forced a third write before the swap, and so before the write, which was gone. One seed in 24 hit it.
- **"A dequeue that the order spent is spent."** An unknown dequeue had been given a value that merely overlapped another,
  and the value came out later. It is now final only once a value enqueued *after* it has been delivered.

With those fixed, 400 seeds of 30,000 operations were checked with under 300 operations held and no second reading.
A test keeps 60 of those seeds.

Unknown writes stay out of every window until a read names their value, so 300 of them cost a hot key nothing, and one
that lands hours later joins the window like any other.

## From a suspect to a witness

A witness must be closed against all that ever happened to the key, and the streaming check has dropped most of that.

| Option | Cost | Verdict |
| --- | --- | --- |
| Each checker spools its operations by key | A third copy of the record, and CPU for every operation, for what is rare | No |
| Read the record again | Follows the length of the run, and the hottest key does not fit in memory | Kept, as the last resort |
| Fetch the few forgotten operations that matter | A few chunks, at any hour | **First choice, for registers** |

A value names its writer, so the writer of a stale value can be fetched by name. Only deletes and silent refusals could
then excuse the witness from outside the excerpt. We began to write rules for when they can't, and each had an exception.
It was simpler and plainly sound to hand the verifier placeholders that are more numerous and less constrained than the real ones, and let it decide.

**A wrong guess: that the record reads the same twice.** A recheck assumed that its second reading had found every operation. A file that was lost or unreadable in between would have made a value look unwritten, or a delivered message look lost,
and the verifier would have agreed, since it was shown the same. Found by reading the code. A gap that is earlier than the first
reading's is now an error.

## Stale or lost

A stale read and a lost write have the same witness, and differ in what came next. A short record is read again at the end for its
suspects. A long one was not, and the checker took the end of an excerpt for the end of the key. So a stale `null`, which is what a
deposed leader has for most of five million keys, was a write that "never came back": 4,113 keys of 10,255 in one run.

Reading a six-hour run again would hold its verdict up for minutes, and calling every such key stale would hide real losses. Instead a shard keeps
a suspect register's next 24 operations, and classifies the violation again from those at the end. It calls a write lost only if the key had no further operations. What it can't decide is a `stale-read` whose explanation says so.

`faultline run examples/nightly.toml --duration 160s --var bug=BUG`, 6.7 million operations, one run each:

| Bug | Violated keys | Of those listed: lost | Stale | Stale, loss not ruled out | Other kinds |
| --- | ---: | ---: | ---: | ---: | ---: |
| `deposed-leader-reads` | 4,110 | 3 | 3,525 | 582 | 0 |
| `dropped-write` | 13,803 | 5,504 | 2,887 | 1,188 | 421 |

The old build was not run live on these seeds. `faultline check`, which had most of these keys' whole histories, found 4 and 5,597 lost, so the limit of 24 costs little. But a dropped write that is soon overwritten still looks like a stale read, with any amount of history.

We first took two nodes that return the old value as proof of a loss. Replicas can lag together: with no faults, Redis with two asynchronous replicas had 44 of 392 violated keys called lost writes.
One of the two must now be the node that had the newer value, unless the key was never written again. The table predates that rule, which can only move keys from lost to stale.

## Proving that no operation was skipped

The verifier can't notice an operation that it was never shown. At first a run only demanded that the shards had *counted* as many
as were issued, and they counted on arrival, so one that was lost between there and the replay would have gone unnoticed.

| Option | Cost | Verdict |
| --- | --- | --- |
| One digest for each shard | No memory for each key. But a suspect key's replay is discarded, so the digest would need a way to remove operations, which reopens the hole | No |
| A digest of the operations in each key's replay, and so in its certificate | 8 bytes a key | **Yes** |

An `OpSetDigest` is a count and a sum of hashed ids. The record's decoder takes one of each stream's starts, the verifier takes one of
what it places or is told to leave out, and it refuses to leave out an acknowledged operation. A pending write is entered
only when it is spent, or at the very end, so one that is spent twice shows too. If every key passes and the sums differ, the run is
`unknown`.

## Memory for an idle key

Eight live checkers took 1.7 GiB for 5 million keys, and we attributed that to the keys. Adding up the types gave only half of it: 144 bytes
of state, and about 28 of hash table. The rest can't have been keys, and we have not measured what it was. Pending writes, at about 170 bytes,
and each process's buffers for every stream are the suspects.

| What | Before | After |
| --- | ---: | ---: |
| The verifier's replay: lists and queues are boxed, its floor is 64 bits, and it gained a digest | 48 | 32 |
| Open operations and deletes, now in tables of the few keys that have any | 24 | 0 |
| The last operation placed. The last writer is named by the value held | 24 | 8 |
| The last write's end and the final read's start, of which only the later matters | 16 | 8 |
| The key's number, counts, flags and padding | 32 | 16 |
| The index. Keys are numbered from 0 and assigned to shards in turn, so it is an array | about 28 | 4 |
| A pending write, now packed | about 170 | about 100 |

Those are bytes, worked out from the types. What was measured is the peak of checking 4.0 million keys again: 867 MiB, and then 445.

## Speed

[The benchmarks](earlier-figures.md#checking-a-record-again) have the current figures and the command.

We expected the checker to be the cost. It was under 5%, since most operations overlap no other on their key and go
straight to the verifier. **43% was one line**, the lookup in a map of millions of key states, a cache miss at a time.
Looking a round's keys up together, and touching their states 64 at a time, lets the misses overlap. Taking the states
out of the map also halved the memory, from 1,052 to 525 MiB for 2.5 million keys.

After that the profile was flat, with no function over 14%. What we tried next was timed in user seconds for 20 million
operations on one thread, on a loaded machine. One build varied from 10.5 to 12.4 s, so only figures within a row can be compared.

| Guess | Before | After | Kept |
| --- | --- | --- | --- |
| Leave operations in their batches and move indexes, warm them as we do keys, sort by key and then by start, share lookups in the series and the timeline, inline the decoder | 12.9, 13.0 | 10.5, 10.5 | Yes |
| Rounds small enough for the cache: 4,096 and 16,384 operations in place of 32,768 | 11.3 | 12.8, 13.8 | No |
| Rounds of 131,072, which visit each key less often | 11.3 | 11.2 | No |
| Eight shards on the one thread, so that each one's part of a round fits the cache | 11.3 | 11.4 | No |
| Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 11.3 | 11.2 | No |
| Size a window's and a reader's buffers beforehand | 10.5, 10.5 | 10.9, 11.1 | No |

Streams were kept in step by a lead of one second, but a round on eight threads reads over six seconds of each. One that
got ahead sat a round out, and its quota went to the rest. Now a stream waits only if the slowest has not reached its
last reading. There are also eight shards a thread in place of four, to leave the hottest key's with less else to do.
**We expected these two to help eight threads, and they did not measurably:** on a quiet machine, all the changes together
took one thread from 1.43 to 1.86 million op/s, and eight only from 8.05 to 8.40. Eight threads have stayed near the same
speed through every change, so something else bounds them. The hottest key is the first suspect, since one thread must take all of it
in each round, but we have not shown that.

### Leaving operations where they are

That left us at about 2 million a core against a target of 3, and eight threads stuck under 10. We blamed memory for the first and the hottest key
for the second, and **each was only part of it**. The figures below are single runs of drafts on 50 million operations, each row on a different machine, so small differences mean nothing.

| Step | One thread | Eight | What showed it |
| --- | ---: | ---: | --- |
| Small keys. Operations stay in the batch that they were decoded into, which all shards read and which is then filled again. Only indexes are distributed. Charts and counts are noted once a stream, while the batch is in the cache | 2.69 | 13.7 | In the profile, each pass over a round began with a cache miss an operation |
| The streams' tasks start first, and then the hottest shard's. A stream that is read alone no longer takes the whole round's quota | | 15.5 | Eight threads kept only 6.0 cores busy, and then 7.3 |
| With it, a radix sort, and the usual case of placing a time inlined | 2.93 | | Cachegrind counted 2,400 instructions an operation: 290 for sorting and 255 for the timeline. So it was not all memory |
| Operations aligned to two cache lines, and a hot key taken 512 at a time | 2.84 | 17.1 | Eight threads spent 1.37 times the CPU of one, and then 1.19 |

These made no difference that we could tell from noise: huge pages (again), one codegen unit, keeping `malloc` from trimming, and from 2 to 8
shards a thread. Rounds of 8,192 operations a thread were 10% worse on eight. Forgetting a batch's operations in place of dropping them gained
2 to 6%, but would leak lists, and we left it out.

With these changes **a synthetic record barely meets the targets, and not in every run.**
Decoding and timing are now a quarter of the work, much of it in moving enums that were only just written. Waiting for keys and operations to reach the
cache is an eighth. Nothing else is over a tenth.

### Why a real record is slower

A real record was checked at 2.2 million operations a second, and we blamed the machine. **The cause is mostly the record.** On the same type of machine, the synthetic record gave 3.01 million.
A draft of it with the real one's shape, 200,000 op/s and latencies of 2 to 20 ms, gave 2.28. Far more operations then overlap another on their key, and need a window and the
checker, which took an eighth of the time. The profile was still flat: a third for reading, and nothing else over a tenth.

| Guess | Gain | Kept |
| --- | --- | --- |
| Make no window until one of its operations is over, and try the greedy replay again on what was carried over | On a real folder of 25 million operations, from 8.97, 9.18 and 8.95 s to 8.78, 8.99 and 8.74 | No: 2% does not justify changing where a window is cut |
| With it, rounds of 131,072, so that fewer operations straddle one's end | None that a busy machine showed | No |

## What is left

- A list's contents are kept for as long as the run lasts, and an append workload keeps moving to new keys. So its memory
  does grow with time.
- At-least-once queues are judged only at the end, from disk. Their one common violation, a loss, needs the drain anyway.
- A list's or a queue's witness always takes a second reading of the record, and its kind a third at the end.
- An unknown write is kept for ever, at about 100 bytes, even a swap that can no longer succeed.

## A night's memory

`cargo test -p analysis --test night_memory -- --nocapture` measures one live checker of three after 864 million operations on 5 million keys. It divides both by `SCALE`, and multiplies the memory by it.

| Model | `SCALE=500` | `SCALE=50` | What grows |
| --- | ---: | ---: | --- |
| `register` | 0.3 GiB | 0.4 GiB | Keys and unknown writes |
| `append` | 1.2 GiB | 1.2 GiB | Lists, each kept as a digest, and appends that no read has seen yet |
| `fifo-queue`, 50 : 50 | 1.9 GiB | 1.8 GiB | The backlog |
| `fifo-queue`, 52 : 48 | 3.0 GiB | 2.7 GiB | The backlog, which here lacks [the drivers' limit](../docs/reference/workloads.md#queues) |

An at-least-once queue is checked at the end of the run, from a temporary file, in parts of up to a million operations.
