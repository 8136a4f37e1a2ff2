# What a fleet's run costs apart from its operations

## The problem

Three nightly runs and 78 agents kept a core of etcd busy, and the target is thirty ([X-817](bugs/X-817-polls-of-etcd.md)). In the same runs the agents took 0.77 cores,
and the nodes' inits and disks 0.71, beside the store's 1.74. The goals were a tenth of etcd's load, and a third of that CPU time. **Both are missed:** etcd's requests have halved, and the CPU time is down by a sixth.

## The method

`bench/fleet/overhead --seconds 35` ran 25 agents, one etcd and `examples/nightly.toml` at 500 op/s, with development builds, on four cores of a busy virtual machine. The builds took turns.
Those cores were saturated, so CPU times are high, and the old build had time for fewer faults. That counts against the new one, since most of what is left grows with the faults. **Nothing was measured on separate machines.**

| Each second | Before, `691d8ce4` | After |
| --- | --- | --- |
| Idle: requests to etcd | 41, 41, 43 | 17, 17, 17 |
| Idle: etcd's CPU, ms | 115, 111, 120 | 55, 61, 60 |
| Idle: agents' CPU, ms | 43, 45, 46 | 19, 22, 21 |
| Faults in the whole run | 40, 31, 37 | 53, 53, 65 |
| Requests to etcd | 196, 182, 185 | 95, 91, 98 |
| Of those, commits | 51, 48, 49 | 54, 52, 54 |
| KB that etcd sent | 179, 125, 126 | 180, 177, 209 |
| etcd's CPU, ms | 309, 324, 317 | 218, 211, 195 |
| Agents' CPU, ms | 918, 939, 924 | 786, 791, 736 |
| Inits' CPU, ms | 178, 184, 175 | 115, 122, 113 |
| Inits' wake-ups | 788, 716, 726 | 367, 383, 434 |
| Disks' CPU, ms | 207, 217, 218 | 226, 216, 203 |
| Disks' wake-ups | 1,669, 1,510, 1,603 | 1,436, 1,237, 1,446 |

## etcd

The changes were not timed one by one. These counts are from `--by-key` and from the intervals in the code.

| Caller | Requests a second, before | After | How |
| --- | ---: | ---: | --- |
| About 100 watches, each of which opened a stream and read every 3 s | 75 | 2 | An agent keeps one stream for each span between calls. A renewal on the same member shows that silence means no change |
| Standby sweepers, for the whole fleet | 25 | 0 | A renewal reads the sweeper's key too |
| The record's catalog | 26 | 13 | One read of `record/`, and not two |
| Renewals of leases | 42 | 42 | |
| The nemesis's episodes, the review of machines, and the rest | 35 | 35 | |

No caller's rate grows with both the agents and the runs. The sweeper's read of all leases grows with their number, once for the fleet.

**The renewals stand in the way of a tenth.** Sixteen roles renew every 0.6 s, and 25 agents every 2 s. Thirty runs therefore make 1,300 commits a second of renewals alone.

| Option | Assessment |
| --- | --- |
| An agent commits its roles' renewals together | At best 24 a second, since most machines have one role or none. A role's renewal would wait for the others |
| Renew three times in a TTL, and not five | A lease would survive a shorter stall |
| Agents answer reads from a cache that a watch keeps | The record's protocol needs the catalog to be read after a survey, so reads must stay linearizable |

Most of the bytes are the catalog, 7 KB at each read, and the nemesis's latest page of episodes, which is read every 2 s.

## Agents, inits and disks

| Was | Is | Spared, each second on a node's machine |
| --- | --- | --- |
| The agent looked at each node's file of exits every 50 ms, on a second thread | Init announces an exit, and the agent also looks every second | 19 looks of three wake-ups |
| The guards read the free memory every 50 ms, and the free space every 100 ms | Each sleeps until the cores could have used what is left, for 1 s at most | Up to 19 and 9 looks |
| After a power loss each half-open connection was probed 120 times | Until its peer answers that it has none, which takes two probes | About 40 probes and their answers, for two minutes after each power loss. Init's `sendto` fell from 31 ms a second to 6 |
| Init asked its FUSE disk for the free space twice every 100 ms | At each check of health. The daemon itself reports what the store meets | 18 round trips |
| A status read each thread's `status` twice, in six pieces, and the mounts | One thread's in one piece, and the mounts only if there is a shared mapping | |
| The search for workers listed the listeners every 200 ms | Only if the store has a second process | 10 dumps |
| A held sync was answered with the disk locked | After unlocking it | No gain in CPU time could be seen |

The costs: an error under a FUSE disk's image is dated to a second and not to 100 ms, and a run that takes a machine's reserve with one `fallocate` is stopped within 1 s and not 100 ms.

**What is left** is flat, and mostly the cost of waking with cold caches. In one profile of the new build, in ms a second: the agents' main threads 233, their blocking calls 212, beacons 149, the health monitor 77, answers to probes 45, disks 230 and inits 117.

- The agents got 500 calls a second, most of which take three wake-ups: `DateLogs` 71, `StatusOf` 65, `SurvivingStateOf` 51, `MeasureCpu` 47, `CheckHealth` 39, `AwaitFiring` 34 and `ProbeNetwork` 34. One poll of a machine could carry the first five. That was not built.
- Beacons are 12,000 packets a second. Fewer would miss an outage of 200 ms.
- A disk wakes three times for a write and its sync. The kernel's write-back cache would merge writes, which changes what a power loss tears and what a trigger sees.

## Wrong guesses

**That reading beacons with `recvmmsg` would help.** Receiving stayed at 17 to 18% of that thread, so it was undone.

**That `inotify` should announce exits.** A user gets 128 instances by default, and `fleet up` may start 1,000 agents. It was not built.
