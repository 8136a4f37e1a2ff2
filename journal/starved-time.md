# Starved time

**Problem.** A host that was short of CPU time excused every missed limit near the shortage. On shared virtual machines such excuses covered over 98% of a night, so no hang could have been blamed ([X-813](bugs/X-813-excuse-for-the-rest-of-the-night.md)).
With 55% of each core taken, at least 18 tests that expect a store failure were `invalid` ([X-801](bugs/X-801-dead-store-on-a-busy-host.md)). And one slow recovery cost a correct store its night ([X-811](bugs/X-811-late-recovery-costs-the-night.md)).

**Decision.** Measure the share of CPU time that the run gets, and let limits run at half of that share. Starvation withdraws nothing.

| Option | Assessment |
| --- | --- |
| Excuse any wait that a shortage touches | What we had. No blame on a host that is never calm |
| Let limits run only in calm time | The same on such a host. It was the fallback if correct stores had been blamed |
| **Run limits slowly** | Chosen. The only one that can blame a correct store, so it was tried on some: see below |

## The measure

The agent reads the kernel's counters each time that the controller asks, 1 to 4 times a second (`sandbox/src/health/cpu.rs`). The run is the agent and its descendants. Its share is the product of three:

| Taken by | Share |
| --- | --- |
| The hypervisor | 1 less the steal, as a part of the busy time or of one core, whichever is more |
| A cgroup's quota | The quota, as a part of the quota and the throttled time |
| Other processes | The greatest of: what they left of the cores; the run's time as a part of its time and its waits; 1 less its waits |

Each of the last three alone is wrong. Neighbours that fill every core leave a light run nothing by the first, although it gets all that it asks for. A store that spins makes the other two as low as it likes.
The older measure, how late a sleeping thread wakes, saw at most 1.4% beside two busy loops ([W-56](bugs/W-56-starved-host.md)), where a thread that computes loses 67%. It now only finds stalls, in which no limit runs.

A machine is starved under 85%. A store that needs over 85% of its limit can therefore still be blamed for a shortage that is too slight to log. That line, the half and the 100 ms of a stall are guesses that the runs below did not refute.

### Wrong guesses

- **"The store gets the run's share."** Under a quota of half a core, a toy store that needed 2.6 s of CPU time was blamed for a limit of 4 s. The tester's own polls took 0.42 of a core in that debug build, and do not shrink with the quota.
  On a starved machine the share is now the store's part of what the run got, unless the store's threads hardly waited. That toy was too slow for a calm core as well (4.7 s), so the runs below use 1.7 s.
- **"A late wake-up is the host's doing."** A store that spun in 32 processes under a quota was not done after 9 minutes. We took its own queue to be delaying each wake-up by over 100 ms. The delay is now divided by the number of the store's threads that are ready to run on a core, and the same store was blamed in a run of 181 s.
- **"The nemesis can assume that the last second was like the one before."** Not built, since an eighth of a 2 s limit is less than the age of the news. A nemesis that stops a little early leaves the run `invalid`. So the controller says up to when the record is final, and the nemesis counts only that.

## The log

Samples are joined into spells, each with its worst share and wake-up, which can only favour the store. While the load is paused, a check is failing or the load is over, a spell lasts for at most a sixteenth of the limit. Otherwise it may last for a sixtieth of the load so far, up to 30 s.
By that rule six hours on 25 machines that are never calm have about 23,000 events, or 5 MB. That is computed, and was not run.

The slowest machine sets the rate for every node. Which nodes wait for which is not known, and the drivers and recorders are needed for any success.

## A late success

A store that serves after its limit, but within the slow one, can't be blamed. To repeat every such episode would also repeat a real hang away: at a share of 50% a store could sleep for four limits.
So each spell also says for how long the store's own threads waited for a processor, and only that much lateness is forgiven. A store that sleeps has lost nothing, and its run stays `invalid`.

## Correct stores on a starved core

Each cell is one run of a debug build, with the store and the whole tester on one core. "Neighbour" is a real-time process that takes that part of the core in slices of 2 to 20 ms. "Quota" is a cgroup that is denied as much.

| Store | Neighbour 25% | 50% | 75% | Quota 25% | 50% | 75% |
| --- | --- | --- | --- | --- | --- | --- |
| The reference store under `bench/false-alarms`, 3 nodes, 100 op/s, 21 to 26 episodes, a different model in each | pass | pass | `invalid` (a) | pass | pass | pass |
| etcd, 3 nodes, kills and pauses, a limit of 5 s, 100 op/s | pass | pass (b) | `invalid` (a) | pass | pass (b) | `invalid` (c) |
| A toy that needs 1.7 s of CPU time at each restart, with a limit of 4 s. It passes on a calm core | `invalid` (d) | `invalid` | `invalid` | `invalid` | `invalid` | `invalid` |

**None of the 18 was blamed.** That is too few runs to show a rate, and steal was tested only by a unit test of the formula.

- (a) The tester needs more than a quarter of a core, and no driver answered for 60 s.
- (b) With a late recovery that was tried again.
- (c) Too few requests succeeded, and the extension of 20 s was spent.
- (d) In all six the toy was late at every attempt, until the extension of 20 s was spent.

A store that never restarts was blamed on one core beside a neighbour of 55%. One that spun in 32 processes there was only `invalid`, since its node's init could not answer the nemesis within 2 s.

## What the first tests on a starved host found

- With `timeout = "30s"` and a limit of 2 s, the drivers had used every worker on probes that hung before the slow limit ended. Such probes are now spread over the slow limit.
- A store that slept for 7 s passed, since its batch had been voided by the loss of the nemesis, and its threads and its Python adapter's had together waited for long enough. Only a batch that was voided for starvation now counts.
  The delay is still a sum over the threads of the store and its adapter programs, so it can overstate what a store lost.
