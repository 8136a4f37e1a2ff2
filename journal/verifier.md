# A simple verifier that still terminates

## The problem

Replaying an order is one loop. Confirming a witness is not, because of the word *closed*: no set of the
operations left out may make it legal. The key may have a million of those, thousands of them pending, and
the witness may itself be 600 operations long ("300 pending writes can't explain 301 returns to the value").
An obviously correct search never ends on that, and a fast one tends to become as complex as the checker. The verifier was written from the definitions, without reading the checker.

## The design

**"No subset" is one search.** The witness's `ok` operations are required, and every other operation of the
key is optional, with its own interval, condition and reply. If there is no order then, there is none for
any subset.

**Breadth first, dropping dominated positions.** The first plan was depth first, with a rule for each useless
move: no optional write before a required one, no loops of swaps, no spending of a pending write that nothing
reads. Each rule needed its own proof, and the third is wrong as soon as there is a refusal that doesn't say
what it found. One rule replaces them all: a position is dropped if an earlier one has the same state, has
placed the same required operations, is no later, and has spent no more. Breadth first, the position that has spent least is
always the earlier one.

**Identical operations go by deadline.** "Count the identical pending writes" is a special case of "of two
identical operations, use the one that ends sooner, if it is ready as soon". The general rule also covers the
thousand acknowledged enqueues of a witness that counts unknown dequeues. For them to be identical at all, values
that nothing looks for are first merged into one.

**Three more shortcuts came from witnesses that it could not confirm.** Random testing (see [the checker](checker.md))
found true witnesses on which it ran out of memory or time. For 900 values lost from a busy queue, it kept apart orders
that differed only in a time that nothing depended on, and kept every position for ever. Now time moves on to the next
end of any operation, and positions are forgotten once one more required operation has been placed. For refusals
among pending writes that were read later, it tried every subset of those writes. Now it drops a position that has
overwritten a unique value which something has yet to see.

**Swaps as writes first.** Left-out swaps are first treated as plain writes. If even that excuses nothing the
witness is closed, and no chain of conditions is followed. Stopping there would have been shorter, but it rejects
true witnesses: a pending `cas 7→8` is no excuse once 7 is gone for good. So the exact search runs when the
relaxed one finds an order.

**Lists need no search.** The longest read fixes the only order worth trying, and the same replay that confirms
a pass tries it.

**A pass is a type.** `Certified` and `Confirmed` have private constructors, a `Tally` counts a key only in exchange
for one, and there is no way to give a reason *for* a pass. Tallies cross processes as JSON, so this guards against
mistakes and not forgery. Forgery is what `faultline-verify` is for, which is why it also reads the witnesses and
counts in `result.json`: that is the file that people read.

## How we know

`tests/verifier/definition.rs` compares all this with every subset in every order: 60,000 random witnesses for each
of registers, lists and FIFO queues, with ties, skew, failures and repeated values. It passed the first time, which
proved less than we thought.

`make mutants` made 282 mutants, and 16 survived the first run. **Three of them were unsound**, and 180,000 random
cases had missed them. Two treated an optional operation as expired at the very moment when it ends. The third, of two identical
optional operations, tried only the one that ends sooner even though it starts later. Each would confirm a witness that is not
closed, which is to report a violation that did not happen. Our cases for them have seven operations each, with times
that chance rarely picks, and are now in `witnesses.rs`. Ten mutants are caught only by the 45 s limit. The 11 that still survive change only cost, or nothing, and
`crates/check/verifier/survivors.txt` explains each.

The three later shortcuts were tested against the definition on 2 million witnesses for each model (`CASES=2000000` makes
that test so long). `make mutants` has not
been run to its end since they were added, so `survivors.txt` may be out of date.

## The group models

Each module was written from its page in `docs/models/` and the types in `history`, by someone who had not read its checker.
None of them searches.

**Closure comes from one function with two arguments.** For logs, watches and revisions, the rules are applied to some *shown*
operations, and the *whole* history is consulted only for conditions that depend on an absence, such as "no send has this value". A
pass is `check(whole, whole)` succeeding, and a witness is `check(witness, whole)` failing. What fails on a subset fails on the whole,
so closure needs no argument of its own. The alternative was a small matcher for each of the log's ten rules. That is ten more
functions, each of which could disagree with the code that confirms a pass.

**Locks and weak reads have one candidate.** A lock's moments are each chosen as early as they can be. A weak key's sequence is
fixed by its conditions or its longest read. A witness is confirmed by the failure of that one candidate, with the operations outside
it taken as unknown.

**A transaction's certificate is replayed with no snapshots.** Its reads are compared with the map at its begin, so nothing is copied.
At its commit, each key that it writes must not have been committed to since. A witness's dependencies are derived again from its members.

| Model | Compared with | Forgeries tried on each case |
| --- | --- | --- |
| `transaction`, four levels | Every sequence of begins and commits of 3 or 4 transactions | Every sequence, and every subset |
| `weak-reads` | Every sequence of 5 operations | Every sequence, and 3 subsets |
| `lock` | Every order of 6 operations on a simulated lock | 1 subset |
| Revisions | Every pair of 10 operations | Every pair |
| `log`, `watch` | A simulated correct store, and a case for each rule | 40 subsets, and a dropped or moved message in each poll |

`CASES=1000000 cargo test --release --workspace --lib --test verifier evidence_is_accepted` makes the first four that long.

## Verifying 864 million operations

A run of 241 million operations left 5.4 GB of certificates, more than its record. `faultline-verify` needed 4.1 GiB for it, because it sorted the record by key and held each key in memory,
and the hottest key has about 6% of the operations. The targets were 8 bytes an operation, and 2 GiB for 864 million.

| Certificate format | Bytes an operation | Assessment |
| --- | --- | --- |
| JSON Lines | 22, measured | Still read |
| Binary, with whole keys and sequence numbers | About 9, calculated | Most entries have one operation |
| **Binary, delta-encoded within blocks of 256 KiB** | 4.8, measured | Chosen. Several writers can append to one file |
| No keys, since the record has them | About 3, calculated | An empty order still needs a key, which makes two kinds of entry |

Checkers write their orders by time, so the verifier reads them in step with the record, and holds an operation only until an order places it.
The difficulty is an operation with an unknown outcome, which an order may place hours later or never.

| Option | Assessment |
| --- | --- |
| Hold them all | Memory grows with the faults |
| Drop them, and fetch one from the record if it is named | Detecting one that is placed twice needs a set that also grows |
| **Read the evidence twice, and first set a bit for each operation that any order names** | Chosen. It is exact, and takes 108 MB for 864 million operations |

Replay uses one thread, and about 75% of its time is table look-ups. We guessed that keeping keys in arrays of 64 would speed it up. On 20 million operations it took 19.1 s against 18.7 s,
and 346 MiB against 374, so it was kept only for the memory.

## Misses

- A key whose order was restarted is still held in memory. Group models and at-least-once queues are first sorted by key in `$TMPDIR`.
- Forged evidence that names a nonexistent operation stalls its file until the record ends, and that file's operations are held meanwhile.
- The target was under 800 lines. Before the group models it was about 960 with the program, blanks and comments included.
  It also trusts the readers in `history` and `record`.
- The search is still exponential in a witness's *concurrent, distinct* required operations. A queue's witness is first tried by bounds, [which need no search](bugs/L-6-verifier-limits.md).
- `make mutants` has not been run on the group models' modules.
- Deriving a transaction witness's dependencies is cubic in its size if all its members write one key.
