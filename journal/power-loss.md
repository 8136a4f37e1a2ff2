# Power loss on ext4

A node's disk is ext4 on a loop device, and a power loss shuts it down unflushed. The order matters: in an early
prototype, shutting down before the kill let a sync that was in flight return success for a block that was then
lost, which would blame a correct store. So the store is killed and reaped first, and a test holds acknowledged
appends against what is found after each of 25 power losses.

## The canary was not enough

The first probe was a canary file: synced at mount, overwritten just before the cut, and required to come back old. Asking
how to fool it showed a hole. If something calls `syncfs` every 30 ms, the store loses next to nothing, but the
canary, which is dirty for microseconds, is lost as it should be. The run would pass with a fault that did nothing.

| Option | Assessment |
| --- | --- |
| Dirty the canary when the store starts | Ordinary writeback saves it in about 30 s, and good runs become invalid |
| Dirty it, wait 100 ms, then cut | Makes scripted faults late, and about one in 300 would still meet ordinary writeback |
| Require that the store lost pages | A correct store that is idle has none to lose |
| Keep a second file dirty, and count how often it is found clean | Chosen |

Ordinary writeback cleans that second file about twice a minute, so [much more often](counting-faults.md#a-misfire-costs-one-attempt) means that something is flushing the disk. One test
runs that sabotage, and another shows that a store's own `fsync`s do not trip it. The risk that is left is a
machine so short of memory that the kernel flushes all the time. Its runs would be invalid, which is correct.

## Syncs need not reach the host's disk

What survives is whatever reached the loop device, and the image has no name, so it can't outlive its machine
anyway. Passing each flush on to the host's disk proves nothing, and ties every node to every other user of that
disk. From `cargo bench --profile dev -p sandbox`, on a loaded machine:

| Append 4 KiB and sync | Median |
| --- | --- |
| A directory on the host | 0.7 ms |
| The loop device, with barriers | 2.1 ms |
| The loop device, `nobarrier` | 0.16 ms |

A quicker sync does narrow the window of a store that acknowledges just before it syncs. We have not measured what
that costs in bugs caught. A power loss on 15 nodes at once took 37 to 82 ms.

## Every writable path is on the disk

At first only `/data` was. `/config` was memory that no fault touched, and `/var`, `/tmp`, `/run` and `/dev/shm` were memory that a power
loss emptied. Both gave wrong verdicts: a store that never syncs passed with its data under `/config`, and a correct one was
failed with its data under `/var/lib`.

| Option | Assessment |
| --- | --- |
| Refuse a plan that names those paths | A store's default path is in no plan |
| Make the run invalid if the store wrote there | Most stores write something harmless there, such as the JVM's `/tmp/hsperfdata` |
| Keep `/run` and `/dev/shm` in memory, as real machines do | A store with its data there is blamed for where the plan put it |
| One file system, with a bind mount for each writable directory | Chosen |

The test does not take the list of directories from the code: the store tries to write to every mount that it has. Looking for
other state that outlived a power loss found System V shared memory, the node's log (readable through `/dev/stdout`), and,
without root, `/dev` and the masked directories.

## Reserving the image

A sparse image fails its writes when the host fills up. Reserving all of every image would refuse runs that work, such as the nightly
plan's fifteen disks of 4 GiB on a laptop, or would leave the record no room. So an image is allocated whole only if that takes at most half of the
free space and leaves a tenth of the capacity. It is allocated after `mkfs.ext4`, which zeroes blocks by punching holes.

## The network during a power loss

A power loss began as a kill and a loss of data, so the kernel closed the store's sockets in good order ([A-3](bugs/A-3-sockets-survive-a-power-loss.md)).

| Option | Assessment |
| --- | --- |
| A cut in the hub | The nemesis owns those rules, and a crash point fires inside the node, where the hub can't be reached in time |
| Take the link down | The tester's own probes would then report a failed network |
| A new namespace for each boot | It leaves no socket on any kernel. But making one takes the kernel's one lock on network devices, and the probes' socket lives in the old one |
| A firewall in the node's namespace, and `SOCK_DESTROY` after the kill | Chosen. A kernel that can't destroy a closed socket keeps it, which the evidence and `doctor` say |

TCP doubles the time between retransmissions, so a peer would learn of the return up to as long again as the outage lasted, and the store would be charged for it. Init therefore notes
the segments that arrive meanwhile, and answers each connection's last with a reset at the next start. A client's idle connection is probed too. Another node's was at first left half open for good, since that is the case to test. That was a wrong guess: etcd then waited for its keepalive of 30 s, which is also the default limit.
One run was `invalid`, and six passed with 28 faults where the earlier build had 59. A real machine boots slowly enough to hide that wait, so such a connection is now probed from 2 s after the start.

The first version answered no client's SYN either. With all three nodes off for 100 ms, every worker was then waiting to connect, no request overlapped the fault, and a correct store
was `invalid` in `as_root_disk_faults_overlap_other_faults_on_the_same_nodes`. A client's new connection is now refused, as before. Another node's still gets no answer.

In 30 s of power losses alone with that first version, one run each, with the old and new programs side by side on three cores:

| Store | Verdict, before and after | Median recovery | Longest | Unknown outcomes |
| --- | --- | --- | --- | --- |
| The reference store | Pass, pass | 0.36 s, 0.49 s | 1.15 s, 1.08 s | 777, 2,246 |
| etcd | Pass, pass | 0.42 s, 0.47 s | 0.60 s, 0.82 s | 2,861, 4,141 |

The new programs were a development build and the old a release build. More outcomes are unknown because a request on an open connection now waits for its timeout.
