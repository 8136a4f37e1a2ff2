# The corpus

## The problem

A hunt's runs passed on only the election time and counts of crash points, and nothing outlived the command. With [enumeration](enumeration.md) that wastes more: a run of a few episodes that begins
afresh makes only the likeliest choices, and has seen none of the events at which it could aim.

## Options

| Question | Option | Assessment |
| --- | --- | --- |
| What is kept | Every journal, to be observed again | Unbounded |
| | The choices of the last 200 episodes | We estimated 110 kB in every saved plan |
| | **Counts of combinations, with the events and transitions** | Chosen. Bounded by the number of combinations |
| How runs are joined | Each run's final state, merged | Runs that began from the same counts can't be added |
| | **Each journal is folded into the file, under a lock on the folder** | Chosen. Exact for any number of commands on one machine |
| How it reaches the nemesis | A file shipped with the run | A second path for fleets and successors |
| | **Text in the plan, `faults.prior.learned`** | Chosen. A successor and the saved plan have it with no further code |
| A new build | Keep everything | Old file names and counts of tries would steer faults away from new code |
| | **Keep only the combinations** | Chosen. They say nothing of the store |

A shrunk failure is a script that was drawn within one plan's limits. Under a plan that tolerates less it could lose data in a correct store. So it is replayed only if the limits are equal, and not at all
under named targets for `power-loss`, which do not bind a plan's own scripts.

The transitions of a small Raft store, with 78 kinds of event, took 154 kB, and the combinations 12 kB. A plan is one value in etcd, so the transitions are left out of it once the whole is over 256 KiB.

## Deltas, parts and coverage

A fleet's machines are not where the corpus is, so a run now yields a delta, learned from its own journal alone, and deltas are added. Over 256 KiB the weak links and then the rarest kinds are dropped, and no longer all transitions.

Each night has a new build, which would reset the report of coverage every night. So the faults that met each step are counted apart from the tries that steer the search, and outlast a build.

Runs that begin together can't see each other's tries. We first meant to start run i of n at its own place in one hashed order. For a choice among few values that is no better than a seed, since the gaps between hashes are random.
Instead each pair of a step and an effect belongs to one of up to 8 parts, and the others count it as tried. In the simulated store, eight such runs of 40 s make over 10% more distinct hits. Only the faults in transitions are divided.

## What is not known

We did not measure whether a corpus finds bugs sooner. A test shows only that eight runs of three episodes make more distinct choices with it than without.
`faultline shrink` by itself adds nothing to a corpus.
