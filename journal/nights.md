# One page for last night

## The problem

Three new users were asked what their fleet had done overnight. `fleet runs` showed no verdict, no build and, for an archived run, no plan. The operator saw only work in progress.
The one way to a page was to gather 30 teams' folders for `faultline report`, which showed no build and no missing night, and called the same failure "new" on two nights running.

## Where the verdicts come from

| Option | For | Against |
| --- | --- | --- |
| Read each `result.json` from the archive, every time | No new state | A connection and megabytes for each run: 123 s for 2,772 runs, with 36 s of the command's CPU time |
| The controller writes a summary into the archive's entry | Always there for a new run | Changes the fenced commit, and the entry is rewritten by keepers of other builds, which drop fields that they don't know. Old runs, and those that a fetch decided, still need a second way |
| **A digest in etcd, which is only a cache** | One way for all. The same runs take 7 to 8 s, with 1 s of CPU time. The rest is 112 reads of etcd for each team, on two busy cores | The operator must be able to read results |

The list of runs comes from the claims and the archive's own entries, and never from the digests, so a lost digest can't hide a run. A digest names the attempt that it was read from, and another attempt makes it stale.
The name of the build is the one thing that could not be made again, so it travels in the plan into `result.json`.

The operator could already read each run's plan and confirmed violations in etcd, but no file. It may now read a copy's manifest, `result.json` and the facts, and nothing else.
etcd has no list of teams. A registry that agents write would lack the teams of earlier releases, and a read of the whole prefix would bring every journal. So the agent reads one key, skips to the end of that team's prefix, and repeats.

A fleet of `5347624e` made a run and a hunt, and was brought up again with the new build. The team and the operator each got both verdicts, the hunt's build and its failure.

## What a night is

By the calendar's day, a job at 23:00 and one at 01:00 are of different nights, and a job that slips past midnight leaves one night missing and the next doubled. So a night lasts from noon to noon, by the wall clock.
The first idea was that last night is the latest that has ended. At 09:00 that is the night before last, and a job that never started would be noticed a day late. So a night is judged from 06:00, and a job at 07:00 is `missing` until it starts.

Passes alone don't make a night green. A batch's runs are submitted one by one, so a CI job that is killed after two of six leaves two passes. Each run therefore carries how many are to follow.

## When a failure is gone

The index of folders counts "passes since", and draws no conclusion. A gate lists as gone whatever it did not see, with a confidence. A page that people skim needs a threshold, and takes the usual 95%.

The gate took all of the earlier build's episodes as the exposure. For whole nights that is useless: a failure in the third of 100 episodes is then 1 in 100, and needs 19 clean nights.
Its test for a higher rate already counted only the episodes up to each run's first sighting, and `gone` now does too, in hunts as well. That failure needs 57 episodes, and one in the 50th needs 950.

Nobody chooses the two runs that the page compares, so it has rules for which later runs count:

| Rule | Without it |
| --- | --- |
| The run passed, but for known failures | An `invalid` run, or one whose keys another bug spoiled, clears everything |
| Another build | A rare race in an unchanged build is gone after enough luck. The sample starts at the first sighting, which overstates its rate |
| Every kind of fault that the failing run had | A night with only partitions clears a bug that needs a power loss |
| The same variables | With `--each`, the pass of `size=3` clears the failure of `size=5` an hour later |

The last rule alone would never clear anything for a team that chooses its build by a variable. So other values count if both runs name their builds, and the failing build never ran with those values.
A team that changes its build and a setting that the bug needs, both at once, still gets `gone`, as it would from a gate.

The first version forgot a failure's past once it was gone. On 90 made-up nights in which a failure came on one night in ten, early in the run, it was "gone" after every clean night and "new" each time that it came back.
Episodes of one run are not independent, since a run draws its variables once. The first such mistake can't be avoided, but from then on the rate counts every night since the very first sighting.

The sample for "new" starts at the first sighting too. With the 18 clean nights before a regression in it, the second night of the regression had a "higher rate" and was new again.

## A gate for one run

A run gets the earlier build's signatures as known failures, as a hunt's runs do, and the command compares the result afterwards. The archive therefore has the result from before the comparison, in which a changed failure is still known.
`fleet attach --allow-known` would exit with 0 on that, so the earlier build's figures are kept in etcd, and whichever command sees the result applies them. If etcd loses them, `attach` takes the archived result as it is.
