# Episodes side by side

## The problem

The nightly plan had 8 to 10 episodes a minute on 15 nodes, one at a time. [The design page](../docs/design/search.md#shards-and-long-absences) has the rules that replaced that.

## The options

Only the last was built, and the others were weighed by reasoning.

| Option | For | Against |
| --- | --- | --- |
| Compose several scripts into one | The journal, the judges and a successor need no change | Roles and events need a shard each. The scheduler must split the outcome again. Every shard waits for the longest script, and nothing can follow another beside a long absence |
| Separate episodes that begin and end together | Each is followed by the readiness of the whole store | The same wait for the longest |
| Independent shards, with no common window | No idle time | Readiness is a property of the whole store, so no recovery could be judged |
| **Separate episodes that replace each other for 10 s, and then a common window** | The scheduler and `shrink` see ordinary episodes. With one shard it is the old loop | Within a batch, only the load shows that a node has recovered |

Steps are numbered across the run, so two episodes' faults meet the same rules as two steps of one script. No limit rests on the episodes being apart, which a store that moves replicas could undo.

The journal gains one flag, `joins_batch`. An episode ends early only while another has no ending, so a successor that finds every episode ended knows that the whole store had recovered.

## What it gains

Each is one run of a development build on three cores of a busy machine, with no bug. All passed. The nightly plan ran at 2,000 op/s with one driver.

| Plan | Build | Episodes a minute | Faults a minute | Median op/s |
| --- | --- | ---: | ---: | ---: |
| Nightly | One at a time, with `quiet = "2s..6s"` (a release build) | 10 | 35 | 2,011 |
| | Side by side, no `quiet`, the enumerating scheduler | 59 | 205 | 2,022 |
| Blind sharded | One at a time, with [the shorter waits](waits-between-episodes.md) | 19 | 76 | 526 |
| | Side by side, the same scheduler | 29 | 113 | 546 |
| | Side by side, the enumerating scheduler, 120 s with two absences | 28 | 178 | 537 |

The nightly plan's 51 s include the single faults on all nodes that every run ends with. The nine nodes of the sharded store usually have room for two episodes.

The nightly plan needed no `quiet` for its rate, since an operation that no node can take is drawn again for another shard. About 12% of operations timed out in its busiest seconds.
At 40,000 op/s that would hold 720 of its 2,000 workers. The full rate was not run.

## What it costs

- A node that answers the load, and that only the readiness check would find broken, can be restarted by the next episode of its batch. The last episodes of each batch, and all that damage a disk, still meet that check.
- `expected_exits.after` holds until the batch ends, and not the episode.
- The journal in etcd grows with the episodes, so a night's is several times as large.
- A plan can't say that its placement is fixed, so only one episode of a batch damages disks.

## Long absences

By default an absence is at most `store.ready.heal`, since a correct node may need as long to catch up as it was away, and would otherwise be blamed. A plan that sets `hold` has none unless it asks.
Whether absences catch more bugs was not measured.

## Wrong guesses

**That no key at all should be waiting before an episode ends.** Each episode then waited for the others' elections, and one took 7.3 s to end. Now only the shards on its own nodes count.

**That absences could be timed by the load's clock.** One that was late made the next due at once. They are now timed from the last.
