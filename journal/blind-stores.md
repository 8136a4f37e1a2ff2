# A sharded store and a queue for the blind test

This entry names no bug, so the nemesis's authors may read it.

## The problem

The goals for the search are 90% of unseen bugs within 60 s on three nodes, queues included, and 75% within 120 s on nine nodes that
rebalance. `bench/blind` could measure neither. Its stores had three fixed members, its queues were a few lines of a key-value state machine, and
a miss did not say whether the faults or the reads had fallen short.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Consensus | etcd's library, as in set `r`; our own Raft | Our own, shared by both stores. The library draws its own timeouts, so a seed could not replay a trial. The cost is that the queue's own design is its storage and delivery, and not its replication |
| What `GROUPS` lists | Raft groups; slots | Slots. The adapter takes a key's shard to be its CRC-32 modulo the list's length, which is true only of slots once data moves. So the placement service is in no shard, and the tester is not told its leader |
| A wiped node | Rejoins under its old name, as in set `r`; is replaced | Replaced, as in stores that move replicas. A member names its disk, and `READY` waits until no group relies on the old one |
| How often the store rebalances | | About one operation a second. A run of 49 s under faults committed 13 hand-overs and began 5 replica moves. Real stores move far less often, so this flatters any tester |
| Where "armed" is noted | A file; a line of its own; a command; a digit of every line's timestamp | The digit. File operations and log lines are events that the search learns from, and `score` can't reach a node's port. Timestamps are dropped before a line becomes an event |
| "Armed" for sets `r`, `s`, `p` and `t` | | Not done. Each of their 71 bugs needs its own test of whether it did damage |
| The split | One draw over all; a draw within each class and workload | The second, with seed 43, made once, before any run. With 8 bugs in a half, one draw over all could put a whole class on one side |

No bug, plan or interval was changed after the baseline had been tried on a bug.

## What went wrong

- **The correct sharded build had a bug.** The first 40 simulated trials and a real run passed. Seed 115 left a group with no stable leader: a leader that had
  restarted sent nothing to a voter whose addition it no longer knew to be committed. It was fixed before the figures below were measured.
- **The first 14 tries were discarded.** They ran on a starved machine, with a load average of 300, and some before that fix. Two were caught within the limit.
- **One note of "armed" was timed by the node's own clock,** and so missed damage that needs that clock to be wrong. The simulation now fails if a store goes wrong unarmed.
- **The author was not wholly blind.** The author, a model, read neither the nemesis's code nor its design or journal. It did read the reference pages on plans and faults, and saw
  by mistake the seven-point outline of the planned changes to the search, before it chose the bugs. The bugs come from published reports and from the stores' own steps, but
  a lean towards that outline can't be ruled out.
- **The halves are not independent.** They share their stores, so a nemesis that is fitted to these stores' log lines or files gains on both.

## The baseline

Each try was one run of the release build of `8b7b9b7c`, through `score --stop`, with `score`'s own seeds. Two sharded runs and one queue run, or fewer sharded and more queue runs, shared five
cores with a simulation at low priority. In one sample the cores were 0 to 12% idle, and the host stole 7 to 24% of them.

| Set | Limit | Bugs tried | Tries | Armed | Caught |
| --- | ---: | ---: | ---: | ---: | ---: |
| `h` | 120 s | 5 of 8 | 5 | 0 | 0 |
| `k` | 120 s | 6 of 8 | 6 | 4 | 3 |
| `q` | 60 s | 5 of 8 | 5 | 3 | 0 |
| `u` | 60 s | 5 of 8 | 5 | 3 | 1 |

The correct sharded store passed 2 of 2 runs, and the correct queue 4 of 4.

In the simulation the correct builds survived 300 seeds of random faults under each of their three workloads, and a client saw each of the 32 bugs.

- **These are too few tries to compare the halves,** or to show that the correct builds never raise a false alarm.
- **The baseline can't catch the 6 at-least-once bugs within 60 s,** since it proves a loss only in the drain. For those, only "armed" says anything about its faults.
- **Most bugs have been seen only in the simulation,** which has more writes to fewer keys, and aims its faults by script.
- **Only 21 of the 32 bugs were measured,** for lack of cores. The lowest ids of each set were left, which are all 4 shallow bugs and 7 of the 12 that need a sequence. So the true rate may be higher.
- **The whole of `go test` has not been run in one go.** Most bugs were reached before the fix above. The correct builds have survived only 4 of the aimed scripts so far, and the two older stores
  have not been simulated since the simulation's FIFO check became stricter.
