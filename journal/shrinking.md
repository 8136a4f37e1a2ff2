# Shrinking

## The problem

A two-minute run has about 160 faults, and a six-hour run thousands. A witness says that the store is wrong, and not which faults it took. Runs are
not repeatable, so a schedule that provokes a bug shows it only sometimes, and plain delta debugging keeps any step whose removal happened to pass.

## The design

- **Scripts repeat for the whole load.** A bug that shows once in five tries of a one-second script then shows in nearly every 15 s run. The load is set to
  twice the time that the best schedule takes to fail.
- **Each step has a probability of being needed,** and the next run leaves out the set with the greatest expected gain. Runs that are under way count as
  passes, so parallel jobs try different sets.
- **A smaller schedule must fail twice,** or a rare second way to the same failure could replace the reliable one.
- **The reported rate is from fresh runs,** counted in the order in which they began. Runs that fail end sooner, so counting those that have ended overstates the rate.
- **A run that has failed still makes its final reads.** With `--fail-fast` a lost write is often called a stale read or a reordering, so its signature would differ from the original's.

## What the simulation changed

`shrink/src/search/tests.rs` has 18 steps of which 3 are needed, and 16 jobs. The table gives the share of seeds that ended with just those three, when the bug
shows in half of the runs. In the first three rows that chance is for any load (50 seeds), and in the rest for each 15 s of load (20 seeds).

| Version | Minimal |
| --- | ---: |
| Each pass raises the probabilities of the steps that it lacked, once, as published | 12% |
| The evidence is weighed again as more is learnt, so a pass that a needed step explains no longer counts against the others | 56% |
| Passes of a schedule that has failed once are ignored, and a step is kept at 99.5% instead of 98% | 82% |
| The same, with failures that come at random over the load | 40% |
| Each pass is weighed by the length of its own load, and the time to fail allows for the first failures being the quickest | 100% |

We first attributed the 40% to a lack of time, and were wrong: the search was stopping after 5 of its 15 minutes. Two quick failures had made it shorten the load, and it then took
passes of those short runs for strong evidence. The last version is minimal on 20 seeds of 20 with a chance of 0.9 within 5 minutes, and on 16 of 20 with a chance of 0.2 within 30.

## On real runs

These are development builds with two or three jobs. [The benchmarks](earlier-figures.md#shrinking) have ten bugs.

| Bug | Steps | Failed in fresh runs | Took |
| --- | --- | --- | --- |
| `amnesiac-votes`, from a two-minute run | 160 to 3 | 20 of 20 | 274 s |
| `wall-clock-lease`, likewise | 179 to 2 | 20 of 20 | 181 s |
| `rename-before-sync`, from a hunt | 45 to 3 | 6 of 6 | up to 4 min |
| `rename-not-synced`, from a hunt | 43 to 3 | 6 of 6 | up to 4 min |
| `full-disk-stays-read-only`, a store failure | 79 to 1 | 4 of 4 | up to 4 min |
| etcd 3.6.8's stale read: the script of `examples/etcd-read-index.toml` among five minutes of drawn faults | 248 to 5 | 1 of 4 | 713 s |

For etcd the search dropped the script's client cut, and had made only 25 runs when its time was up. Whether that step makes the failure likelier was not measured.

## Signatures

A signature is the model and the anomaly, or a crash's status and message. The faults in force were left out: one bug is reached by many, so the signature would change from run to run. The cost is that one bug can have several signatures (`replay-skips-log` showed four in a 16 s hunt), and two bugs can share one. So `shrink` accepts any of the original run's.
