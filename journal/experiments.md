# Which faults mattered

## Problem

The report grouped violations under the kind of fault that had touched most of their keys ([the ranking](causes.md)). For two races in a Raft store it said "around clock-jump faults" and
"around clock-rate faults", and neither involves a clock. A run has some fault in force nearly all the time, so nearness shows nothing. In simulation a cause can be tested.

## What counts as evidence

| Option | Verdict |
| --- | --- |
| Replay without the fault, and blame it if the failure goes | Wrong for a race. Any change upsets every later switch of threads, so the failure goes with whichever fault is left out, and all are blamed. It is kept only to clear a fault |
| Compare with the rate of fresh runs | Wrong too: by the time of the fault the run may have been lucky already |
| **Reseed just before the fault, and compare runs with it and without it** | Chosen. Both samples have the same past and the same upset. Fisher's exact test at 0.5% is applied at 6, 12 and 24 runs a side |

With a modelled race that needs none of 8 faults, `no_fault_is_blamed_for_a_race_that_needs_none` allows 1% of faults to be blamed, at rates of 2%, 20% and 50%.
The price is that a failure which is still rare at the time of a fault leaves that fault undecided. The page then says so.

## How a run parts from another

| Option | Verdict |
| --- | --- |
| A snapshot at each moment | A simulation is several processes with shared memory, and the supervisor has open files. Not built. Each experiment pays for its prefix, which is why `shrink` comes first |
| A plan with one script fewer | The seed's draws, the roles and the time left all change, so the run differs from its start |
| A shorter plan, to end soon after the failure | The scheduler and the early drain look at the time left, so the prefix can differ. The nemesis ends the load instead |
| **The same inputs, and an alteration that takes effect at its moment** | Chosen. Every experiment's trace is compared with the run's up to that moment, and one that differs is thrown away |

After its moment the search would draw other faults, since it learns from what it sees. So the first experiment is a control, which records the nemesis's turns, and the others take those.
That needs nothing new in a run's folder, so it works on any run that replays. A step that is left out still takes its time, so the other steps keep theirs.

The supervisor reseeds from the task that already wakes every 100 ms. A task of its own would have been polled at the start, and tokio's count of polls decides when the simulation is stepped.

## What is reseeded

At first only the simulator's streams were. The race in `examples/race` then seemed certain from the start of the load, 12 runs of 12: the same write always came 0.7 ms after the same checkpoint's timer.
The drivers' draws of operations and keys are now reseeded too. The faults stay, so the curve is the chance *given this schedule*. A curve with no further faults would rise only at the kill that exposes a race,
and the race is what a user is looking for. In `examples/race` the moment of certainty is the racing write, well before the kill.

## Finding the moment

A failure that is certain stays so, which allows a bisection, and one pass settles a moment. It goes on after 3 failures of 3, and the last moment needs 12 of 12. A wrong turn is undone when a later run there passes.
Twelve failures of twelve show only a chance above 78%, with 95% confidence, so the page gives the counts. Tokio's timers limit the resolution to a millisecond.
