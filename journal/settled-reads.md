# Settled reads during the load

## The problem

`eventual`, `ttl` and a log's offsets bind a store only once it has been left alone, and that happened once, at the end. By then a restart had repaired a diverged replica ([W-31](bugs/W-31-convergence-only-at-the-end.md)), or a later commit had replaced a lost
one ([G-402](bugs/G-402-later-commit-hides-a-lost-one.md)). The other group models read a retired group at every replica only at the end too.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Settle and read at fixed intervals | Each period costs `converges_within`, 10 s by default, on every correct store. It still misses a lost commit, which is overwritten within milliseconds of the restart |
| Mark reads as settled afterwards, from the fault journal | The live checkers, the verifier and exports would each need the journal. A store may also lag for as long as the load runs, so those reads would not be settled |
| Stop some topics' commits at every failure | Commits under faults are what finds most lost ones |
| **Ordinary reads raise a suspicion, and only that makes the store settle** | As [an early drain](early-drains.md) does. A store that converges promptly loses no episode |

## Why a correct store gets no settled read

A settled read binds the store once it is recorded, and a fault can begin between the controller's last word and the read. The rules also assume one settled period: with `max_loss`, a later fault may rightly change what an earlier period showed.
So the driver first makes the proof with ordinary reads: the same replies before and after a whole time to settle, which the controller's reports show to have been quiet. Only then does it repeat them as settled reads. The checker, the verifier and the record did not change.

## What it replaced, and what it did not

Half of a log's topics used to retire when a call failed, with a semaphore, a minimum age and a share of the run to bound their number. That is gone.

Rereads of registers and lists stay. They are sent within milliseconds of a node's return, when a damaged replica may answer only briefly, and their reads bind at any time. Audit queues stay too: no read can settle an unknown dequeue.
A `weak-reads` replica that never catches up, and a queue that never redelivers, are still only `invalid`. Those models promise no bound, so a slow correct store gives the same replies.

## Measurements

Each is one run of 40 s of `examples/refstore-MODEL.toml`, with a correct store, on two cores of a busy machine. The earlier build was a release build, and this one an optimised debug build. All passed.

| Model | Episodes a minute before, seeds 1 and 2 | With settled reads | Suspensions |
| --- | --- | --- | --- |
| `eventual` | 23, 26 | 23, 27 | 0, 0 |
| `ttl` | 25, 29 | 25, 26 | 0, 0 |
| `log`, first version | 23, 27 | 20, 27 | 1, 6 |
| `log`, as it is, seed 2 | 27 | 27 | 0 |

`bench/blind` was not run. Its stores have only registers, lists and queues, whose reads did not change.

## A wrong guess

The first version expected a consumer group to hold the offset of its last acknowledged commit, or a lower one that was sent later. The correct log was suspended seven times in those two runs. We did not catch the commit that misled it.
By reading, a commit with a lower offset that overlaps the last, or whose outcome is unknown, would. The expectation also outlived its settled reads, so one mistake stopped the topic's commits and raised the suspicion again and again.
The driver now exempts every commit that may have come last, as the checker does, and forgets its expectation once it has raised a suspicion.
