# Incidents of the tester

## The problem

A night of a correct store ended without a pass after one mishap that had lost nothing:

| Mishap | Result | Cause |
| --- | --- | --- |
| All tester machines freeze for 4 s | `incomplete`, with 0 of 286 keys decided | Every role's lease of 3 s expired, and a role without its lease exits |
| All recorders or both clocks freeze for 5 s | `incomplete` or `invalid` | They were replaced, and took the record or the timeline with them |
| etcd is away for 35 s | Exit 70 for every run of the fleet | A call to it failed after 30 s |
| The host kills an adapter program | `invalid` | It may have died of a damaged reply |
| One skew bound is over the limit, or one heal is unconfirmed | `invalid` | No rule let a run make up for either |

At assumed rates, these and the mishaps that may harm the store cost 2 to 11% of nights.

## Silent roles

One lease both detected a failure and gave the role up. Nobody can tell a dead role from a frozen one, so the question is only what each mistake costs.

| Option | Assessment |
| --- | --- |
| A lease of 80 s | A dead driver would stop its share of the load for 80 s, and not 3 |
| Expire no lease while many are late | The sweeper serves every run, and knows nothing of copies. Two frozen recorders of three are few leases, and may have the only copies |
| Let a role that lost its lease register again | Others have acted on the loss: a stream was closed without that recorder, or another clock leads. Every reader of a lease would need a second rule |
| Adopt a replaced recorder's folder | Saves the record, but not the timeline or the controllers. A disk that comes back could be stale |
| A heartbeat of 3 s and a registration of 80 s. Whoever knows what would be lost decides whether to evict | **Chosen.** Fencing is unchanged, since it rests on the registration, which still never comes back |

A standby evicts its silent leader. The controller evicts any other silent role at once, except a clock that has no live reference beside it, and recorders that the record needs.
It surveys the other recorders afresh for that: two that froze together fall silent up to 0.6 s apart, and the first must not be given up on the strength of the second.
A role evicts nobody until its own heartbeat has held for 3 s. Otherwise the first to wake from a common freeze would evict the rest.

The price is that a run whose recorders or controllers are really all dead ends 80 s later.

## Timeouts

About fifteen timeouts of 15 to 90 s could end a role or a run.

| Option | Assessment |
| --- | --- |
| Make each longer than the longest outage | A role that is really stuck would take 15 minutes to notice |
| Count ticks, so that a frozen waiter has not waited | Covers only the waiter's own freeze. A driver that is awake would still give up on frozen recorders |
| One clock in each role, which stops while its heartbeat has lapsed or a peer is silent | **Chosen.** The timeouts keep their values, and the clock's pauses are the incidents |

The clock is computed when it is read, and has no task of its own. After a freeze, the task that wakes first may be the one whose timeout has run out.

## What an incident earns

The load does not go on through an outage of etcd. The reference clock answers only while its lease certainly holds, which is what keeps two clocks from stamping at once,
and no fault can be journalled. Load without faults or times would earn nothing, so the drivers pause after 10 s.

A fault that was in force stays so until the tester is back, and the store may use that time to recover slowly. So the nemesis repeats the episode.
We first dropped its steps, as in the outage of a machine, and the watchdog then reported the killed nodes as unplanned. Now each step heals its own fault. The nemesis also voids an episode that had ended, if the pause came before the whole store had served.

| Question | Decision |
| --- | --- |
| Wide skew | Each operation was always checked under its own bound, so the limit only guards coverage. A driver logs the intervals in which its exchanges allow a wider bound. The verdict checks from the record that no wide operation lies outside an incident |
| A bound that flaps | A driver logs no more than the load's length of it, or 80 s. Without that limit, a 30 s run on a busy host could take half an hour to be invalid |
| Who killed an adapter | Exit code 137 proves nothing, since a program can choose it. BPF, as for stores, needs root. The program is the first process of a PID namespace, which gets no SIGKILL from inside, so its wait status is proof. The OOM killer is ruled out by the machine's counter, since a huge reply could provoke it |
| A run with no controller | With only a list of its streams, each would end in a gap, and no key could pass. So the command seals the record, as a controller would. The record is then whole, and the verdict is `invalid`, since the final reads are missing |

[The benchmarks](earlier-figures.md#incidents) have the trials.

## Stopped helpers, killed children and dead machines

| Problem | Decision |
| --- | --- |
| The host stops a disk's daemon or an init. The store hangs, and the node is lost after 20 s | The agent is their parent, so it sees the stop at the nemesis's next poll, and sends SIGCONT. Killing the process would have made it an incident, but costs a local run that disk. A stall of about 0.5 s is logged by the agent, and is no incident |
| The host kills an adapter's child | The wrapper uses the BPF programs that init has for a store. It ends the whole program at once, so that the kill can't excuse a later exit at a damaged reply |
| A role was placed on a dead machine again | If no suspect machine answered within 500 ms, the best-ranked one got the role, and a machine that has just lost its roles ranks well. Now the first to answer within 5 s gets it, or else the controller's own |

## The checker's memory

In a run of the nightly plan at 2,100 op/s, one checker of two grew from 83 to 113 MiB of anonymous memory between operations 1.9 million and 5.6 million. The Zipf law gives that checker about 310,000 keys
that were first used in that time, so the growth is about 100 bytes a new key. A key's state is 64 bytes, and its last revision and any failed write come on top. We took no heap profile.

That part ends with the key space, at 2.5 million keys a checker. Two parts do grow with time: a write of unknown outcome stays pending, since it may still be read, and the counts by tick take 31 MB a night.
So the memory is not flat, and we left it so: it would take keys and pending writes on disk. `analysis/tests/night_memory.rs` holds a whole night under 3 GiB.

## Not done

- A run that loses both controllers while no command follows it is not sealed, and stays `incomplete`.
- Without BPF, a kill of an adapter program's child, as under a shell script that does not `exec`, still makes the run invalid. So does a SIGTERM to one.

## Three tolerances

| Tolerance | Assessment |
| --- | --- |
| An incident that begins in the load's last 2 s, or its last quarter if that is less, is not made up for | Kept. Its report may not have reached the controller as the load ends, and a longer load has a last 2 s of its own. Only 2 s more for every run would remove it. The tester may lose 5 s to a failover anyway |
| A fault that lies in an incident counts if it began in the first 7 s, before the tester could notice, and the load was sent | Tightened. A request that was merely outstanding was enough, so a fault in the first timeout of a freeze counted. The record must show a request that began during the fault. Such a fault was probed, met the load and was recorded, so the 7 s only limit how long that evidence is accepted. Without them, a silent checker would make a run `invalid` for each required fault that ended before the silence was noticed |
| A check that fails during trouble on a host counts for nothing if it passes before the next fault | Tightened. Any trouble was enough, even a disk that had been low all along, or an excuse with no end. It must be an outage or a restart, or other trouble that began within `ready.heal` and is no mere shortage of room or CPU time. No trouble removes a wrong value. A night must still survive a check that met an outage |

The golden `incidents/uncounted_time.txt` and `checks/commands.txt` end with the cases, of which four passed before.
