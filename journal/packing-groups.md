# Packing the calls and replies of group models

## The problem

A log or a transaction took about 160 bytes an operation in the record, so one copy of a night was 140 GB. The target was under 50.
Of those bytes 13 were the entry and its frame. The rest was the call and the reply as postcard has them, at 7 to 9 bytes for each value, and nearly every value had been recorded before: a list is read again and again, and a message is polled about nine times.

A frame holds 5 to 30 operations, and must be decodable as soon as it is written. A reader can start at any chunk, and a checker's checkpoint holds the decoder's state.

## Options

| Option | Assessment |
| --- | --- |
| A codec for each model | The smallest entries, and 13 more places to go wrong. [We had decided against it once](group-models.md) |
| zstd over a chunk, flushed at each frame | Its state can't be put in a checkpoint. It finds repetitions, but not offsets that count up. Not measured |
| Predict each of postcard's integers, and code the outcome with a range coder | **Chosen.** It knows no model, and is lossless for any bytes that parse as integers |

## What each step gained

These are the bytes of a call and its reply, with their lengths, for one driver's stream of a real run on three nodes under faults: 171,000 operations of a log, and 191,000 transactions.
A prototype read those streams, on a machine with a load average near 100, so the times are rough.

| Step | Log | Transaction | Set | Decoding a transaction, µs |
| --- | ---: | ---: | ---: | ---: |
| Postcard | 124.4 | 141.1 | 162.8 | |
| Hash the last two and three integers to the next one, in 2 MB | 14.5 | 16.0 | 11.4 | 5.0 |
| The same in 128 KB | 14.9 | 21.5 | 25.8 | 3.6 |
| Hash them to a place in a history of 4 MB, and follow that for as long as it is right | 9.7 | 14.1 | 8.7 | 3.7 |
| The same, but leave what was repeated out of the history | 14.0 | 19.4 | 16.0 | 5.0 |
| **A history of 2 MB, with everything in it** | 10.4 | 14.9 | 9.6 | 2.5 |

The first version missed the cache at every integer, and the last reads memory in sequence while a repetition lasts. **We expected a history without repetitions to do better,** since it reaches further back. But a list grows one value at a time, so only its last
reading has its values side by side.

A driver spends about 5 µs more on a transaction, and each checker 2.5 µs. Registers, lists and queues are not packed, and cost what they did. [The benchmarks](../docs/results/benchmarks.md#a-nights-volume) have whole records.

## Safety

The writer and the reader run one function, so they can't disagree about the model. No decision costs less than a 22nd of a bit, so a forged byte unpacks into at most 180 integers, and an entry into at most 512 KiB.
A test pins the packed bytes, and stored run folders of versions 6 and 7 are opened by the end-to-end tests.

## Left out

- **Lists** still take up to 39 bytes. Most reads are of a cold list whose values the chunk has not seen, and each such value has about 3 bytes of entropy.
- **A record is not spread beyond one machine.** Each driver's stream has its own recorders, but the leading controller collects a whole copy at the end, and the archive keeps it whole. At 28 bytes a night is 24 GB, which fits a disk of 32 GiB.
  A larger one would need a run folder in stripes, in the archive, the fetch, and the controller's own check. That was not built, and such a run is refused.
