# A hunt as a gate for CI

A gate must say whether a commit brought a new failure, and whether a fix worked. Both rest on a failure's absence, and a run of the same seed need not fail twice.

## Confirming a fix

A shrunk plan records in how many of up to 20 fresh runs it failed. These are the passes that a confidence of 0.999 then needs:

| Option | 20 of 20 | 19 of 20 | 10 of 20 | Assessment |
| --- | ---: | ---: | ---: | --- |
| A fixed number | 20 | 20 | 20 | Wasteful for a common failure, and no evidence for a rare one |
| Take the measured rate for the true one | 1 | 3 | 10 | Overstates the confidence, since 20 runs give only an estimate |
| **Fisher's exact test** | 3 | 4 | 16 | Chosen. It needs no prior, and a simulation of unfixed failures holds it to its bound |

The price is paid for rare failures: 1 of 6 needs 5,994 passes. Such a confirmation is refused if it can't fit in the time.
The test assumes that both sets of runs are alike but for the fix. Machines of another speed can change a race's rate by themselves.

A lost write in etcd 3.5.4 was shrunk to one step, which failed in 18 of 20 runs. 3.5.16 passed the 5 runs that this needs. We had expected 3.5.5 to pass as well, but it met another known crash and was not confirmed.

## New, known and gone

The failures of the earlier build become the plan's known failures, so exit codes, JUnit and `--allow-known` needed no second notion of known.
A failure is gone only if the hunt completed its minimum of episodes. The same test gives the confidence, from both hunts' counts of runs.

A build records only what its own hunt saw. Carrying failures forward would keep a rare one from being called new again, but it would also excuse a fixed one that returns. A failure that is to stay known belongs in the plan.

## Two bugs with one signature

Every stale read has one signature, so one in the base [hid all others](bugs/N-201-known-failure-switches-off-the-gate.md). The gate must stop a different bug, and still let an unchanged build through 19 times of 20.

The hard case has hunts of 25 s with one job. The base serves stale reads at a deposed leader, about 40 in a whole run. The commit has a race in its read cache, which gives 2 to 6. So the new bug is the *rarer* one, and faults are in force for most of either run.

We recorded 14 whole runs of 25 s for each of 8 seeded bugs of the reference store, on 3 nodes at 500 op/s with five kinds of fault, and 14 more with only partitions for those two. We then drew pairs of hunts from them.
Each option's limit was set so that the worst bug failed its own gate in 4% of the draws. The table gives the share of different bugs that was then stopped, among the pairs that share a signature. Rates are left out of it.

| Option | The hard case | All pairs, 25 s | All pairs, 100 s | A second bug beside the first, 100 s |
| --- | ---: | ---: | ---: | ---: |
| Base runs stop at their first failure; one sighting an episode; six circumstances (6 runs a bug) | 30% | 15% | | |
| Base runs go on; only the most surprising circumstance counts (8 runs a bug) | 23% | 17% | | |
| Base runs go on; the surprises are summed; one sighting an episode | 68% | 24% | 51% | 22% |
| The same, counting only the absence of a circumstance | 70% | 15% | 40% | 23% |
| The same, counting presence at half | 69% | 16% | 56% | 27% |
| The same, with three sightings an episode | 82% | 19% | 50% | 22% |
| **The same, with six from the base and two from the commit** | 85% | 22% | 59% | 35% |
| Ten and two | 85% | 23% | 57% | 36% |

The limits were 10.4 for the short hunts and 8.6 for the long, so 10.5 serves both. Those figures were fitted to the same runs. So we then ran real gates of 25 s, on new seeds:

| Base | Commit | Gates | Stopped as changed | Stopped otherwise |
| --- | --- | ---: | ---: | --- |
| The hard case | | 10 | 10 | |
| `deposed-leader-reads`, `late-invalidation`, `ack-before-majority` | The same | 30 | 0 | |
| `follower-reads` | The same | 10 | 0 | 2, for a second signature that the base had not shown |
| `replay-skips-log` | The same | 10 | 0 | 10, with exit 3 |

The last two rows missed the goal of 19 in 20, which [the next section](#an-unchanged-build) takes up. Exit 3 is for a known bug that leaves too little of the history checked.

Most pairs stay hidden in a short hunt, because two bugs that lose writes at a restart look alike from outside. Our wrong guesses:

- **That the new bug would show before any fault.** The first fault comes after about 1 s, and the race showed that early in few runs.
- **That a longer signature would do.** Each circumstance varies within some bug: the race answered at a node under a fault in 23% of its sightings, by coincidence. A signature with it would have called that bug new in its own gate.
- **That keys are independent.** One power loss spoils a thousand at once. So an episode gives only a few sightings, and a rate counts only each run's first.

We did not build a control run with no faults. It would prove that a bug needs none, but it doubles a short hunt, and the base would need one too.

## An unchanged build

`bench/gate` makes ten gates of 25 s for each of five seeded bugs, with the default mix, on a debug build and three busy cores. Each row has new seeds.

| Rules | Earlier hunt | Exit 0 | Exit 3 | A second signature | The earlier hunt had found nothing |
| --- | --- | ---: | ---: | ---: | ---: |
| A violated key counts as checked if a tenth of its operations at most are wrong | 25 s | 38 of 50 | 5 | 5 | 2 |
| The three changes below | 25 s | 38 of 50 | 0 | 5 | 7 |
| The same | 100 s | **50 of 50** | 0 | 0 | 0 |

- **The legal replies of violated keys count as checked,** in a gate only ([L-601](bugs/L-601-known-bug-on-hot-keys-stops-the-gate.md)). That ended every exit 3.
- **A hunt's runs search their violated keys.** Only a plan with a known violation did, so the gate looked harder than its base had, and found more in the same build. This was not measured alone.
- **A stale read or a lost update is compared with the base's lost writes,** since one loss is named by whatever meets it first. Three stops of the first row were `lost-update`, and none of the second.

A hunt of 25 s has about six episodes, and missed `late-invalidation` altogether in 6 of 11 tries. A failure that the base never showed can't be told from a new one, so no rule can let those gates through. The base needs more time, which is cheap, since one base serves many commits.

The second signatures that remain were `aborted-read` beside a heavy loss, and `lost-write` beside stale reads. We did not excuse the latter. Three replicas that lag together look like a loss, but a gate that took a loss for a known stale read would pass the graver bug.
Most of those `lost-write`s rest on a second node's stale read seconds later, after other writes. Ignoring such reads would name more keys rightly, and would make the signature rarer and so stop more gates. That was not changed.

## A minimum of episodes

A time budget alone lets a busy fleet pass a commit on almost nothing. The default of about one episode for each minute of the budget stops only that extreme, because an episode's length depends on the store.
A default from the fleet's size would fail every commit during a busy night, but an earlier hunt does show what is usual, so [`--against` raises the default](bugs/W-34-gate-passes-on-few-episodes.md).
