# The waits between episodes

## The problem

Three nodes had 16 episodes a minute, and the goal is 40. `bench/episodes` splits a run's time. These are milliseconds an episode, with no bug, seed 1 and the scheduler that drew patterns.
Each row is one run of 40 or 50 s on three cores of a busy machine. The first of each pair is a release build that shared its cores with a second run and a compiler, and the second a development build. So only large differences mean anything.

| Store | | Episodes a minute | Elections | Writes | `ready` | Triggers | Holds | Recovery | Window |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Blind Raft | Before | 18 | 616 | 320 | 150 | 337 | 847 | 323 | 563 |
| | After | 22 | 555 | 283 | 236 | 265 | 741 | 312 | 252 |
| Blind primary/backup | Before | 17 | 562 | 563 | 221 | 136 | 1,039 | 349 | 502 |
| | After | 21 | 545 | 480 | 86 | 150 | 1,016 | 261 | 243 |
| Blind queue | Before | 19 | 642 | 418 | 369 | 214 | 605 | 371 | 383 |
| | After | 23 | 475 | 225 | 334 | 177 | 740 | 324 | 199 |
| Blind sharded | Before | 14 | 658 | 96 | 274 | 471 | 1,127 | 649 | 505 |
| | After | 19 | 632 | 346 | 147 | 402 | 773 | 480 | 341 |
| etcd | Before | 13 | 934 | 462 | 307 | 705 | 927 | 311 | 769 |
| | After | 15 | 656 | 1,005 | 345 | 398 | 876 | 436 | 333 |

Most of an episode is the store's own elections and the script's holds. The rest of the way to 40 needs shorter scripts. With the enumerating scheduler, whose scripts have twice as many steps,
blind Raft had 20 episodes and 139 faults a minute.

## The changes

They were measured together. Each has a wait of its own, which is how they are told apart here.

| Change | Its wait, in blind Raft |
| --- | --- |
| `quiet` is 0 by default. The window was held until the whole store served anyway | The usual window: 350 to 430 ms, then 130 to 185 |
| Two quick failures in a row close a lane's idle clients. After a restart all were broken, and were used up at one in 25 ms | The window after a kill and a power loss of all nodes: 1,072 and 828 ms, then 638 and 424 |
| When a lane that hung answers, its shard's other lanes are probed at once | A write just after an election: 153 to 234 ms, then 46 to 156. Idler cores may explain some of that |
| The sample of keys begins when the store is ready, beside the episode's bookkeeping | Not measured |
| Readiness is polled every 10 ms, and not 25 | Within the noise |
| A drawn script waits for a write of its own shard | A cost in the sharded store, where any other shard's write had ended the wait |

With no `quiet`, a short run might have too few operations without faults for `store.min_success`. So the last window is extended until the load has had up to 1 s of that time.

**Skipping the window after most episodes** was not built. It would save 130 ms of 2,700, and the next restart could cure a hang unseen.

## Trying an inconclusive window again

This was not built. Windows are inconclusive for two sorts of cause.

- The store was seen to fail for longer than its limit, and the tester was not healthy enough to blame it. To run the episode again and pass if it then recovers would forgive a real miss that shows only now and then.
- Nobody asked the store. The window and the load are already extended for that, by up to 30 s. A longer stall of every driver also outlasts their leases.

## Wrong guesses

**That a run's folder could go on tmpfs** to escape a busy disk. Each node's disk is allocated in advance, which there took 2.5 s and 4 GiB of memory a node.
