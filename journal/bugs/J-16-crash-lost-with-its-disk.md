# J-16 A node's crash is lost if its machine's disk is lost before the next poll

Status: fixed.

A review of the journal listed it, also as W-22. A node aborted while the nemesis was frozen, its machine was wiped 1 s later, and the run passed. Only the nemesis asked for exits, so the window was 250 ms, or a whole failover.

The agent now looks at each node's file of exits every 50 ms, and commits them to the key `faults/exits/NODE`. The write requires the segment's revision, so a machine that returns late can't add an exit to a fresh cluster.
A nemesis reads that key for a node that has lost its disk, before it logs that loss, which permits any later exit. It also reads it for a node that it has given up.

The machine's clock is gone by then. The controller already tells each machine a time that has passed, five times a second, to date its logs. The agent stores that, advanced by its own clock less 1%, as the earliest time of its reading. The latest is when the nemesis reads the key.

Test: `as_root_a_crash_during_a_failover_of_the_nemesis_outlives_its_machine`. It slept for 1 s between the abort and the wipe, which would race a slow etcd. It now waits for the commit, and times out without the fix.

Cost: 20 `stat` calls a second on a node's machine, and at most 4 writes a second to etcd for a node that keeps exiting.

[No tester can know](P-3-crash-lost-with-agent.md) of a crash that no message reports before the machine is lost for good. That window is now 50 ms and one commit, or the time for which the machine is cut off from etcd.
