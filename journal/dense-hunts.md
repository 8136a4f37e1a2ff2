# Hunts on a fleet

A hunt on a fleet gave each of a run's processes a machine: seven for a cluster of three nodes, which together fill less than a core. So 50 machines ran 7 clusters, and the hunt ended with its command.
We wanted a cluster for each core, at no cost to nightly runs or to the trust in a verdict. [The benchmarks](earlier-figures.md#hunts-on-a-fleet) have the current figures.

## Where a run's state lives

| Option | Assessment |
| --- | --- |
| Ordinary fleet runs, several to a machine | A run costs etcd about 55 requests a second, so 1,000 would cost 55,000. A night of 30 runs costs 2,319 in all |
| One coordinator drives every run remotely | Not built. It would read every run's events and write its report, and losing it would lose them all |
| The agent makes the runs | Root would parse teams' plans and results |
| **A hunter on each machine, whose runs are local runs** | Chosen. The hunter is confined as a role is. For each run the agent starts a private agent, with its own authority and an embedded store, so the run is confined by the code that confines any other and never reaches etcd |

A hunter has no lease or watch of its own, and reports only to the coordinator. With 40 agents and a development build, etcd served 60 requests a second when idle, 240 with two small runs, and 79 with a hunt of 40 clusters.

## The coordinator

A fixed standby, as [the controller](controller.md) has, could be preempted by the same run as its leader. So any hunter can take the coordinator's lease.
The coordinator commits its ledger to etcd before it answers a hunter, and hunters repeat their reports until then. A successor needs only the ledger.
The corpus is saved every 30 s: it orders the search and decides no verdict.

All decisions are in the `hunt` crate, which has no I/O. A local hunt drives the same code, and a seeded simulation loses machines, messages and coordinators under it.
Shrinking is decided there too. Had the command driven it, it would have ended with the command.

## Sharing

| Option | Assessment |
| --- | --- |
| Hunts queue for claims, at a lower priority | A run would wait for a process of another team to let go |
| Several teams' hunts on one machine | All roles have one user id, and one team's load would starve another's runs |
| **A loan, which the scheduler of runs ignores** | Chosen. The agent kills the hunt at a run's first request, so the hunt need not cooperate |

Shares are max-min fair among teams, within their quotas, and then among a team's hunts.

## What may be made again

Repeating a run can hide a failure, so the rules are narrow. Our first ones were wrong in two ways, which a review found:

- Any run that was invalid on a saturated machine was called starved, even for too little load or an unconfirmed action. A failing store causes those too. Only the tester's own shortfalls count now.
- A lost run's failure was forgotten if its repeat passed. A seed does not fix a run's timing, so that proves nothing, and the hunt is now invalid.

Only the first three runs with one outcome are archived. Otherwise a common bug would have 1,000 machines archive at once.

## What failed under faults

- A short nightly run took machines and freed them between two looks of the coordinator, so preempted runs were counted as lost. The agent now tells the next hunter why the last one ended.
- A lost trial of a shrunk plan cut short the measurement of its failure rate. It is now made again.
- A coordinator that reached etcd but heard no hunter replaced them all. Late reports then lacked its newest orders, which counted as losses, and a correct store's hunt was invalid with 29 passes and 24 lost runs.
  Now reports are numbered, a coordinator that hears nobody for 12 s steps down, and an order that never began is not held against its seed. The simulation had missed it, because it never reordered reports.

We had expected to measure 1,000 clusters on one large machine. The smallest cluster takes 0.075 cores, 75 threads and 45 MB in a development build, so that benchmark gives most of its hunters no run.
