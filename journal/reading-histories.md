# Reading a history at a million operations a second

Times are from the `stages` example unless they name another command. They are of drafts on a loaded machine, where repeats differed by up to a half.

## The problem

Lines come in any order, so no key is complete before the trailer, and a file may be larger than memory. We want a
million operations a second on one core, and 20 million operations over 5 million keys in 2 GiB. An `Op` takes about
100 bytes, so merely holding those would use it all.

## Storing the operations

Operations are packed with postcard into 1,021 buckets by the hash of their key, and buckets spill to one temporary
file. A bucket is sorted by key only when a thread begins to check it, so there is never a map of all keys. The verifier's
program groups operations and evidence with the same type.

The 20 million operations took a peak of 890 MiB, and 20 s on 8 threads.

The other half of the memory problem is that 32 cores can't each have a key's 1 GiB. Dividing it by the cores would make
the verdict depend on the machine. Instead a key starts with a small share and is tried again with eight times as much,
borrowing from a common budget, until it has had the whole limit.

## Parsing

We expected the checker to be the cost, and it is the smallest part. With `serde_json` on every line and postcard's own
writer, `faultline check --jobs 1` took 1.5 to 1.9 s for a million operations on 10,000 keys, with a placeholder for the
checker. The profile's top entry was `memmove`, at 14%.

| Change | Result |
| --- | --- |
| A scanner for flat lines, which hands anything unusual to `serde_json`; and packing byte by byte, since postcard calls `memcpy` for each one-byte field | Parsing 0.5 s, with packing 0.65 s. `memmove` fell to 3% |
| Checking a line for escapes once, vectorised, and then looking only for quotes | 1.57 to 1.66 s of CPU for the example, against 1.63 to 2.08. Within the noise, so it was taken out |

The scanner is a second JSON parser, which is a risk. It can only say "here are the fields" or "not mine", and the
fuzz target feeds each input to both and compares.

| A million operations, one core, whole check | |
| --- | --- |
| 10,000 keys | 0.8 to 1.4 s |
| 82,000 keys, Zipfian, 5% unknown | 1.3 to 1.5 s |
| one key | 1.5 to 2.1 s |

So only the first met the target, and only in its best run. Packing was also left to one
thread, and we had guessed wrongly that it would be small: on the 20 million, with 8 threads, parsing alone took 6 s,
and 16 s with packing and spilling.

| Second round | Why |
| --- | --- |
| Pack on the parsing threads, and read ahead while they work | The one thread is left with a count and a copy. The 20 million went from 20 s to 6 s on 8 threads, though under less load |
| Scan strings and digits eight bytes at a time | The scanner was 29% of the profile |
| Let postcard `memcpy` any field longer than a byte | Byte by byte, packing was 15%: each push waits for the one before |
| One thread for each 32 KiB of a small file | Starting 32 threads was two thirds of the CPU time for a Jepsen run against etcd |
| Hash neighbouring integers to neighbouring slots, in the checker | Numbering values was a fifth of the checker's time on a long key. On an idle machine, 7 to 22% less for a register of ten million operations and nothing for a queue, in single runs |
| `mimalloc` as the allocator | 10 to 20% less CPU, and now and then half a second more in the kernel. Not taken: it would change the memory of every role, which we had not measured |

[docs/results/benchmarks.md](../docs/results/benchmarks.md) has the figures for the whole command.

## Witnesses as the file's own objects

A witness must keep fields that we don't know. Keeping each line's place costs memory in the usual case, when there is no
witness, and parsing twice doubles the time. JSON has one spelling for an integer, so the file is searched for the digits of
the witnesses' starts and only those lines are parsed.

## Edge cases

- **After a gap every key is unknown.** Calling the legal-looking keys passed would be more pleasant, but the missing
  operation could be a stale read on any of them.
- **No number in a file decides how much memory is allocated.** A worker's `seq`s are a sparse bitset whose full prefix is dropped, so a trailer
  that claims 2^64 operations costs nothing.
- **A repeated name in `issued` is malformed.** The usual "last one wins" would let `"1": 9, "1": 2` hide a gap.
- **The EDN reader is our own.** It has to stream and to bound its depth, and needs only the few types that an operation uses.
- **Exports of a record with a gap read as incomplete**, in both formats. Otherwise export and check would turn an incomplete run into a pass.

## Fuzzing

`make fuzz` found nothing in five minutes a format: 5.5 million inputs of EDN, and only 0.28 million of JSON Lines. That
target was handing each tiny input to a thread pool, and it now stays on one thread: 5.6 million inputs in 200 s, and
still nothing.

The fuzz target for frames could never find a bug, since no input had a valid checksum, and two seeds were malformed. With those
fixed, `make fuzz FUZZ_SECONDS=60` found nothing, in between 2.5 and 20 million inputs for each of its five targets.

## Other tools' files

**The problem.** `check` refused 67 of elle-cli's 79 files, all of Porcupine's key-value files, and Jepsen's own JSON and `history.txt`. It also misjudged some that it read
([A-6](bugs/A-6-key-field-ignored.md), [A-12](bugs/A-12-assumed-model.md)). One function knew the syntax, the layout of keys, the pairing and every model.

**The choice.** One pipeline, in `history/src/foreign/`: syntax, entries, a survey, pairing, and a decoder for each model. JSON goes through the EDN lexer, with a colon as white space. `serde_json` was not used, because it gives
no line for a value and can't stream the items of an array. The price is that some invalid JSON, such as a missing comma, is read.

A decoder expresses its model in one that has a checker and a verifier already. The other option, a new model for each, takes 12 files and a second proof apiece. It was not built.

| File's model | Expressed as | Exact |
| --- | --- | --- |
| Mutex | A register swapped between two values | Yes. The `lock` model was the first idea, but needs tokens that these files lack |
| Unordered queue | A FIFO queue for each message | Yes. The decoder itself finds the messages that refute an empty dequeue, so the verifier confirms such a violation, but not its absence |
| Porcupine's strings | A register: a seen append is a `cas`, and an unseen one a write of a value that nobody reads | A pass always. A violation only if each get shows which appends it saw |
| etcd's reports | Registers, at the times that the revisions give | But for leases, versions and unanswered transactions |
| Kafka | The `log` model | But for transactions |

Where a reading is not exact, the decoder says which way (`Caveats`), and the verdict that would not follow becomes `unknown`. The first three are compared with a search of every order, on 1,500 histories of 7 operations for each of four loads
(`analysis/tests/decoders.rs`). The last two have only examples, and neither has met a file that its tool wrote.

**A first value** is a write before the file. A setting of the register would have reached the checker, the verifier and the live check. The cost is one more operation in the count for each key.

**Wrong guesses.**

- That Porcupine's appended texts are unique. Four of its six files repeat from 5 to 37 of them within a key. Counting only the operations that no put had overwritten decides all six.
- That every Kafka poll can count as a final one. A message that one consumer skipped and another read was then called lost.
- That only arguments are on invocations, so that an unknown field there can always be refused. A public test puts a timestamp there. Hence the list of descriptive fields, and `--ignore-field`.

**Public files.** Of elle-cli's 79, 55 are read, and 24 are refused: 22 by the name of a model that Faultline lacks, and 2 that have no `:process`. Its `hazelcast.edn`, one mutex with 195,000 operations, is `unknown` at the default limits.
Porcupine's 6 key-value files and 102 logs of etcd get their recorded verdicts, and 6 Jepsen runs get the same verdict from `history.txt` as from `history.edn`.
