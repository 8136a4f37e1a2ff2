# Judging availability once, from the record

## The problem

"Did the store serve in time?" was answered live, in the nemesis, the drivers and the controller, and the answers were journalled as sentences. That family had 58 bugs, 4 of them open.
Each judgement had to survive its process's death (D-762), two judges could disagree (A-17), and `faultline check` could only repeat the conclusion.

Now processes log events and set the pace, and `verdict::availability` judges. [The rules](../crates/check/verdict/README.md#availability) are in the docs.

## Where the evidence for a key comes from

The record shows writes, reads and nodes directly. Keys are harder: a fault leaves very many cold keys with one failed write, and drivers retry only a sample.

| Option | Assessment |
| --- | --- |
| Every streak of failures in the record is a subject | A warm key that nobody retried looks like one that was given up on, so correct stores would be `invalid`. A lock's `busy` is a success in the record |
| Read the record again for the keys in question | Minutes for a night of 860 million operations, before the verdict |
| Mark retries in the record | Durable before it is sent, and the cleanest. But `Timed` has no spare byte, and the checker would need each model's parts and refusals |
| **Drivers log each long wait** | Chosen. A model's special cases stay in its workload, and no key costs a checker any memory. A lost driver takes up to an eighth of a limit with it, and a key's wait is the driver's word, not recomputed from the operations |

None of the first three was built.

For writes, reads and nodes a checker keeps one byte for each service and each 34 ms. `analysis/tests/night_service.rs` has six hours on 15 nodes with 7,200 episodes:
14,402 waits are answered and judged in 0.29 s, with a peak of 89 MiB, and a checker's answers are 18 MiB of JSON. The cost for each operation was not measured.

## What was kept from the old rules

- Service has its own limit from readiness, so a recovery can take two limits. One limit from the heal would have failed plans that pass today.
- Up to 30 s in which the tester sent nothing do not count against a pass. Without that, a frozen tester makes a correct store `invalid`.

## Wrong guesses

**That pausing the load replaces every test of chance.** It removes the overload that the tester causes. But a store may serve at random, or in bursts, with no load at all.
Both test stores of D-610 were blamed for a key that had had 6 to 13 probes, since probes that hang or need a lock's grant come slowly. So one comparison remains, of about ten lines: if other keys were served to probes, a key needs 14 times their average.

**That a wait which a lost driver left open must rule out a pass.** Its successor logs nothing for a key that succeeds at once, so a correct store would be `invalid`. Those keys are retried after the load instead.

**That a wait's reports could be told apart by their beginning.** A driver converts that time anew for each report, so it varies by a millisecond, and the probes were counted many times over. The judge now takes the largest count.

## The old judge and the new

The end-to-end tests hold the old judge's verdicts. Of 92 on availability (`idle_stores`, `serving`, `every_model`, and those of `clients` and `queues` on reads and hangs), 76 agreed in the first run of the new design. The 16 others:

| Tests | Difference | Cause | Then |
| ---: | --- | --- | --- |
| 2 | `invalid` became `pass` | Lost requests held every worker. The pause now abandons them, and the correct store serves in time | Kept |
| 2 | Stores that serve at random or in bursts were blamed | The first wrong guess above | Fixed |
| 1 | `invalid` became `store-failure` | A retry's read was blamed in a plan with no reads | Fixed |
| 4 | `store-failure` became `invalid` | The second try of the final reads ended without the events that blame needs | Fixed in the live code. 3 were run again |
| 7 | The same verdict | A reason, or a log line that the test waits for, had other words, lacked the key, or lacked the adapter's error | 5 were fixed and run again |

Two differences show only in the scripts. A store that serves less than a tenth of a limit late is `invalid`, since no request is known to have failed after its limit.
And a success that began up to 34 ms after the next episode did counts for the window before it, where the old rule allowed 1 ms.

`bench/false-alarms` had only two runs of 45 s, of lists and FIFO queues, and both passed. Further runs, of both versions, shared four cores with too much else and were starved.

## Size

The judge and its answers are 1,613 lines. The commit that left the live code only the pace took 4,656 lines from `src` and added 2,855, tests within those files included.
