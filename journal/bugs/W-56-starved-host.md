# W-56 A store that its host starved of CPU time was blamed

Status: fixed.

A review of the design found it. Starvation is measured, and as root so are a directory's full disk and failed syncs, however brief. [Some failures can't be seen](../exits-and-hosts.md#what-no-tester-can-decide).

[Starved time](../starved-time.md) has since replaced the measure of CPU time that follows.

Each agent times a thread that sleeps for 100 ms (`sandbox/src/health/cpu.rs`). If 20 sleeps in a row end over 5 ms late on average, the host is short of CPU time. That withdraws missed limits and failed checks, and no crash or violation.
A sleep counts for 25 ms at most, so one freeze is no shortage.

The line comes from a sleeping thread on one core of Linux 7.3, beside busy loops. Each row has four samples of ten sleeps:

| Busy loops | Share of its time that the thread waited for the core |
| ---: | --- |
| 0 | 0% |
| 2 | 0 to 1.4% |
| 8 | 3.1 to 3.6% |
| 30 | 6.1 to 9.0% |
| 100 | 20 to 24% |

| Option | Why not |
| --- | --- |
| The kernel's CPU pressure | It is near 100% with two busy threads a core, so a store that hangs in a busy loop would excuse itself. It also covers cores that the run may not use |
| The waits of the store's own threads | The same excuse, and init would read every thread's counters |

Neither was built. The tests are `a_busy_machine_and_one_freeze_are_no_shortage_and_a_shortage_ends`, and the last case of the golden `attribution/silence.txt`.

Whole runs on one core reported the shortage beside 3 to 25 busy loops, each in a session of its own. None reproduced the blame without the fix: they passed, and in the one that was examined the tester had stalled too, and repeated the episode.
A shortage below the line is not seen, so a limit with little slack can still be missed.

Cost: a store that hangs while it spins in about 20 threads a core, or beyond a quota that it shares with its agent, may be `invalid` and no store failure.

## A disk that is full for a moment

An ext4 or FUSE disk reserves its room, so only a directory is exposed. As root, such a node's init counts the store's system calls that fail with `ENOSPC`, and reports a full disk if there was one.
The test is `as_root_a_directory_whose_host_was_full_for_a_moment_reports_that`. The first attempt reported a full disk in every run, which was [G-741](G-741-polled-ring-looks-like-a-full-disk.md).

Cost: while such a node exists, every system call on the machine passes a tracepoint. On a busy machine `getppid` took 114 ns before a run, 137 ns during it, and about 200 ns inside the node, with one or two samples of each.
A store that writes to `/dev/full` has its failures withdrawn.

## A sync that fails once

Only ext4 counts its errors, so elsewhere a brief one went unseen. The same tracepoint now counts the syncs of a directory's node that fail with `EIO`. Reads are left out, since a terminal or `/proc` gives that error to a healthy store.
The test is `as_root_a_directory_whose_host_failed_one_sync_reports_that`.

## A network failure between two heartbeats

Heartbeats go out once a second, and an outage was three of them missed. A shorter one could make a correct store miss a tight limit.

| Option | Assessment |
| --- | --- |
| Compare the frames that each end of a tunnel has sent and received | Offloads split and merge frames, so only small ones can be counted. Worse, a count does not measure an outage: TCP stalls, and loses a frame or two for each connection. Any lost frame would have to count, and on a real network that would withdraw every store failure. Not built |
| The clients' and nodes' counts of TCP timeouts | A store causes those too, as with a full backlog of connections, and would excuse itself. Not built |
| **Numbered beacons between machines, 20 a second** | Chosen (`sandbox/src/network/beacons.rs`). Three lost of 20 are an outage. They pass no fault's rule, and a gap in the numbers does not depend on when either side runs |

We had thought that faster heartbeats would only move the line. But the line now has a reason: TCP retransmits after 200 ms at the earliest, so a shorter outage costs a connection no more than one stray loss, which every store must bear.
Such an outage withdraws missed limits and failed checks, and no crash or violation.

The test is `as_root_a_network_failure_between_two_heartbeats_is_noticed_and_a_partition_is_not`, over a link between two machines. It replaces one that took a node's own link down for a single frame, on one machine. No host's failure does that, and one lost frame is deliberately no excuse.

Cost: each machine of a run sends and receives 20 small frames a second for each other machine, and wakes 20 times. That was not measured.

A second reader checked that replacement. The old test was wrong: it made one lost frame an excuse, which any real network would give every store. The new one is stricter, since it also requires that a partition and its heal are no outage.
