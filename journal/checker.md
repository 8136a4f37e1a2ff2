# The checker

Times are CPU times on one core of a loaded machine, and [the benchmarks](earlier-figures.md#the-checker) have the full tables. No command repeats
the figures of drafts, or those from the random generator, which was not kept.

## The problem

To decide whether one key's history is linearizable is NP-complete. The usual checkers search anyway, and their users
shape tests around that: a few clients, short keys, no skew. We can't. A nightly run has keys with hundreds of writes
whose outcome is unknown, each of which may take effect at any later time, and clocks so uncertain that a hundred
operations overlap. Porcupine, the best of those checkers, needs 5 s to refute 2,000 operations with 10 pending
writes, 29 s with 15, and does not finish in 30 s with 20. On a million operations of one key it runs out of 8 GiB
with nothing pending at all.

We have one advantage: we choose the values. And one extra duty: every answer needs evidence that a simple
program can confirm.

## What it rests on

We worked from the tools' source and from the papers' abstracts and well-known results, not their full texts. So no rule below is taken on trust. Each is tested against brute force.

| Work | What we took |
| --- | --- |
| Herlihy and Wing, 1990 | The definition, and that keys can be checked apart |
| Wing and Gong, 1993; Lowe, 2017 | Search over orders; remembering states; placing an operation only when its end forces it |
| Gibbons and Korach, 1997; Golab, Li and Shah, 2011 | If each read names its write, a register takes O(n log n) |
| Henzinger, Sezgin and Vafeiadis, 2013 | A queue of distinct values can go wrong in only four ways |
| Kingsbury and Alvaro's Elle, 2020 | Unique appends make a read reveal the order |
| Knossos and Porcupine | The baseline, and what their users ask for: limits that hold, and a small counterexample |

We found nothing published on unknown dequeues, on a `cas` that says only "not that", on clock skew, or on witnesses
that stay valid whatever was left out.

## Skew only widens intervals

Each operation is widened by its own bound. Precedence then stays an interval order, which all the polynomial
results need. Adding "one worker's operations are in order" would catch a little more and break every one of them.

## Registers

**Bind each read to its write, then sort.** An operation whose value has one possible writer is bound to that write. A write and the reads that are bound to it form a block, and sorting
the blocks gives the only order worth trying. Pending writes cost nothing: one that nobody saw is left out, and one
that somebody saw is an ordinary write with no end. We extended binding to repeated values: a writer is ruled out if
something else certainly came in between. So deletes and repeated values take the same path wherever they are
locally unambiguous, and a step with no writer left is a short witness at once.

**The search is a beam, not depth first.** What can't be bound is mostly refused `cas` operations and reads of `null`. We chose against
Wing and Gong's depth-first search without building it, for this reason: a pending write is a resource that never
expires, so the search can cover a wrong guess by spending one, and fails only thousands of steps later. When competing guesses advance together, the wasteful one is dominated a few steps on. The beam is two wide, and widens only at a
dead end.

**Writes can be hidden afterwards.** An unconditional write that is overwritten at once affects nothing, so the search never
places one early. It remembers when it last wrote blindly, and can later slip a write, with its readers, in behind
that. Concurrent writes then stop multiplying states. The price is completeness arguments that are easy to get wrong,
which is what the differential test is for.

**A refutation is local.** Once the beam has dropped anything, a dead end proves nothing, and on a busy key it always
has. So at a dead end we take a window of steps, make everything else optional, and try to exhaust that. Pending
writes are first treated as reusable, then counted for one value only, then for all.

### Wrong guesses

- *"A wider beam will find it."* With 3,000 late writes and no skew, a legal key was still stuck at a width of 4,096.
  The beam was full of copies of one doomed guess that differed only in which unobserved write they had spent. We made
  two changes together: such copies now go last, and a write is not placed where something must interrupt it. The key
  takes a fraction of a second (`a_busy_key_with_late_writes_refusals_and_skew`).
- *"Every pending write costs the same."* The search spent scarce pending deletes to excuse refusals, which any write
  could have done, and timed out on a legal key. Now a write that something needs has a higher price.
- *"If construction fails anywhere, search the key."* A few refusals in a million operations sent the whole key to the
  search: 1.05 s for `long-1m`. Searching only a stretch around each defect brought it to between 0.25 and 0.4 s.
- *"Construction is cheap enough for small keys."* It cost about 200 ns an operation on keys of four operations
  (`keys-tiny`). A greedy replay that is tried first, with no hashing, costs about 75 ns with verification.
- *"The search is linear when nothing goes wrong."* It looked at every group of pending writes at every step, those
  that had not begun included. Only the scaling benchmark showed it: a million operations with deletes had not finished
  after two minutes, and now take 3 s.
- Brute force found two bugs within its first 9,000 cases. The register's initial `null` could be hidden behind itself,
  which passed an illegal history, and a witness kept the condition of a `cas` that a later addition had made needless.

### What random testing found

The hand-made hard cases all passed, so we wrote a second, throw-away generator that drew every parameter at random:
size, load, mix, skew, slow outliers, up to 3,000 pending operations, and a flaw. About one key in a thousand was
undecided after 2 s, and one in a hundred if pending writes had landed and were then marked as failed. What those had in
common is a proof that *counts*: all the pending deletes, say, are spent, and one more is needed.

- *"Widen the beam and the refutation together."* Timing the two showed a retry at 0.1 to 30 ms and the refutation after it
  at 300 to 4,000 ms. A wide beam is seldom full, and a refutation always fills its own. Now the refutation's effort
  follows the work that the retries have done. This was the largest gain: legal keys with deletes went from 2 to 10 s
  or more to about 1 s or less.
- *"A refutation is local."* Not one that counts. But it lies around the places where the best candidate spent pending
  writes, and the sweep knows those. They are now tried before any long window.
- *"The relaxation is small."* It held every write between the witness's first operation and its last. Writes that fall between the witness's operations are now summarised, as those before the first always were.
- *"Only deadlines need tightening."* A write that lands 20 s late was open, and tried, for all of those 20 s. Its start
  now moves up to the last write that certainly precedes its readers.
- *"Going far back needs a wide beam."* Going back further at the same width decided six of the nine hardest keys over five values,
  where before it decided next to none. Staying wide after a shortage helped less, and was dropped.
- *"A write is not worth placing just to be swapped for a value that nothing asks about."* It passed the 10,000 cases
  of `make test`. The long run refuted it about once in 200,000: a delete may have to go early, so that a pending swap
  can take the register away from `null` for good. The case is now in `tests/diagnoses.rs`. **Run the long one after any change to a rule.**
- *"Local repair is for a few defects."* With deletes it nearly always failed somewhere, and the whole key was searched. It
  now tries a short stretch first and longer ones after, and keeps pending deletes apart from other spare writes. On a
  idle machine, ten million operations with deletes went from 2,217 ns each to 430 (the `scaling` example).

A violation whose witness can't be made minimal in time is reported as unknown, and likely. For a while it was reported as a violation, with the larger witness, which is still a proof. We took that back: users are promised
a minimal witness with every violation, and that keys which run out of time are listed as unknown. Neither verdict is a pass.
The surveys below were made in between, and so count any such key as decided.

### Where it still gives up

`cargo run --release -p checker --example survey` tries 144 keys of 5,000 operations for each kind of value,
over four mixes of operations, skews up to 50 ms and up to 550 unknown outcomes, legal and not, with 3 s for each.

| Values | Decided and confirmed | Before random testing |
| --- | ---: | ---: |
| unique, with or without deletes | 144 | 144 |
| five | 141 | 128 |
| fifty | 132 | 122 |

The limit is by the wall clock, so the columns are not quite comparable: the first is from an idle machine and the second
from a busy one. Under load the first was 144, 136 and 121.

On fresh seeds with the default 30 s, on the busy machine, the generator left none of 6,000 keys with unique values undecided,
none of 2,000 queues, and one of 3,000 keys with 300 pending operations over five values. Of the keys made to run out of
pending writes, it left one of 1,500 with unique values, which had 3,000 pending operations, and one of 1,000 with five.
All three have pending swaps as well as writes. A solver that learns from its conflicts might do better there; we have
not tried one, since no run of ours writes a value twice.

## Lists and queues need no search

We expected to need one. For a list, the longest read fixes everything.

For a FIFO queue the open question is which unknown dequeue took which undelivered value. It looks like a matching
problem, but every constraint has the form "all that was in by *x* must be out by *y*". So the deadlines are in the same
order as the enqueues' ends, and pairing the two sorted lists is optimal. The search that remains is inside witnesses,
where a value may leave by its own omitted dequeue or by an unknown one.

## Witnesses

The obvious way to shrink, deleting operations while the rest stays illegal, is unsound: delete the write that a read
saw, and any history is illegal. We never delete. An operation that leaves the witness becomes optional, and the
witness must stay illegal even so. That question is monotone, so ordinary delta debugging applies, and each model
answers it with the algorithm that it already has. Closure is exact: an omitted `cas` keeps its interval and its
condition.

Minimal is not the same as short. Before shrinking a register's violation we look for one that needs no chain of swaps,
so that a stale read takes three operations even in the middle of a thousand swaps.

## How we know

`tests/differential` runs the definitions literally on histories of up to about 18 operations, with skew, ties,
unknown outcomes, repeated values and times at the ends of the range. It compares the verdict, checks by brute force
that the witness is illegal, closed and minimal, and has the verifier confirm the evidence. `CASES=2500000 cargo test --release -p checker
--test differential` tries 2.5 million cases for each model, about a third of them illegal. Repeated after the last change to a rule, it
found no disagreement.

Small cases can't reach the repair of long keys, and seldom a wide beam. `tests/hard.rs` covers those with verdicts
known by construction. `tests/limits.rs` counts allocations, and showed that our first estimates of memory for each
operation were too low: a register used up to a third more than it had declared, and a list twice as much.

## Filling the buckets on all cores

One thread copied each parsed operation into its bucket and looked its `seq` up in a tree, and buckets that doubled touched twice the memory. Now each thread fills some buckets, in blocks.
The changes were measured only together, three times each, alternately, on 32 cores. The figures are seconds.

| File | Cores | `8b7b9b7c` | After |
| --- | ---: | --- | --- |
| 20 million operations on 5 million keys | 1 | 12.0, 12.2, 12.1 | 10.9, 10.9, 13.1 |
| | 8 | 4.5, 4.3, 4.7 | 3.4, 3.6, 3.9 |
| | 32 | 4.1, 4.2, 4.5 | 3.0, 2.8, 3.0 |
| 1 million, Zipf | 1 | 0.60, 0.60, 0.96 | 0.70, 0.71, 0.95 |
| | 8 | 0.22, 0.25, 0.30 | 0.24, 0.23, 0.22 |

The guess was 13 million op/s on 8 cores, and it is 5.6. The goals of 4 million on one core and 20 on eight are far off, and the small file may be slower on one.
Reading is still on one thread, and each round of blocks ends at a barrier.
