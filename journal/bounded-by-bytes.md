# A bad store's verdict, in bounded memory

A role must stay under 1 GiB. The limits on what it kept were counts: 10,000 violations, 49,152 operations a round, 6 million keys a part. But an operation takes from 112 bytes to 64 MiB, and a witness has from one operation to hundreds. A store that violated 3,262 sets took over 5 GiB in every role ([X-601](bugs/X-601-many-violations-exhaust-every-role.md)).

## What a result lists

| Option | Why, or why not |
| --- | --- |
| Keep witnesses as text, and list 10,000 as before | That result had 343 MB, which every command and the fleet's archive would still read. It grows without limit with the size of a value |
| List every key, and leave out the witness beyond a budget | 100 bytes of explanation for each of 5 million keys, and entries that prove nothing |
| The first 32 MiB to arrive | The list would depend on the order of threads and checkers |
| **The earliest 32 MiB, and the earliest of each kind** | Chosen. The earliest are the ones that a run announces, that `replay --until` stops at, and that precede any excuse |

The rules read the list, so a shorter list would have made [R-110](bugs/R-110-rules-read-the-listed-violations.md) common. They need to know whether a named key is violated, which keys have a kind, and whether any or all witnesses of a kind ended before some time. Counts by kind can't answer the first. A record for each key would take about 80 bytes, in every copy of the tally and in the file that a checker sends. So each kind has a bitmap of its keys and two times.

A wrong guess: that a lost message could be told by the enqueue in its witness. A golden script has a witness with times alone, and showed that the rule asks only for those.

## What a checker holds

A witness is packed as soon as it is confirmed, and goes to a temporary file once the process holds 16 MiB of them. The budget is the process's, since `check` has up to 256 shards, and a file for each would near the limit on descriptors. The verifier's proof has no size and stays in memory, so nothing that is read from disk can make a violation.

Closing the violated keys in batches would also bound the few hundred bytes that each still takes. Each batch would read the record again, so that was not done.

## Figures

Peak anonymous memory in MiB, of debug builds on three busy cores, one run each. The earlier figures are the tester's, of release builds of `82336646`.

| Case | | Checker | Controller | Command | `check -j 4` | `faultline-verify` |
| --- | --- | --- | --- | --- | --- | --- |
| Sets that each lose a member | 3,262 before | 5,300 | 5,800 | 6,000 | 6,100 | 3,300 |
| | 4,232 now | 109 | 40 | 112 | 192 | 257 |
| Registers with a damaged value of 64 KiB | 2,547 before | 650 | 650 | 1,100 | 1,100 | |
| | 6,563 now | 245 | 101 | 199 | 355 | 310 |
| Every register is wiped | 497,000 before | 558 | | | | |
| | 897,000 now | 458 | 62 | 58 | 522 | 240 |
| Lists of 4,000 | 350,000 operations before | 59 | | | 5,200 | |
| | 248,000 now | 40 | | | 151 | |
| Scattered registers | Under 5 million before | | | | | 1,400 |
| | 4.4 million now | | | | | 250 |
| A correct log, for 30 s at 15,000 op/s | Now | 83 | 5 | 4 | 179 | 145 |
| Correct transactions, likewise | Now | 40 | 5 | 4 | 130 | 114 |
| Transactions with write skew on 912 groups | Now | 43 | 65 | 169 | 146 | 114 |

The last three used `check -j 3`.

## What still grows

- Each violated key takes a few hundred bytes in its checker. By extrapolation, one checker or `check` passes 1 GiB at about 2 million.
- A message that waits in a queue, or was lost, is in four maps. Drivers limit the backlog, but not the losses. One of the maps is the verifier's, which does no I/O, so it needs an interface like that of its old enqueues.
- A key of a history file is held whole, and so are all the reads of a Jepsen set, counter or bank.

`analysis/tests/bytes.rs` has a failing test for the second and for the third.
