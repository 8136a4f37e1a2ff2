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

## A minimum of episodes

A time budget alone lets a busy fleet pass a commit on almost nothing. The default of about one episode for each minute of the budget stops only that extreme, because an episode's length depends on the store.
A default from the fleet's size would fail every commit during a busy night, but an earlier hunt does show what is usual, so [`--against` raises the default](bugs/W-34-gate-passes-on-few-episodes.md).
