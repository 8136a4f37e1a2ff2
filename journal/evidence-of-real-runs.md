# Keeping a real run's evidence without changing its verdict

## The problem

A race in a Raft store's snapshots showed once in 115 s of hunting, and in 0 of 16 later runs. Only the nodes' snapshot files showed its cause, and a violation kept no disks.
A store that hung was reported as "n1 n2 n3", with each node's last lines. One node was broken, its panic was thousands of lines earlier, and nothing said where its threads stood.

## When to copy the disks

| Option | Why not, or why |
| --- | --- |
| At the end of the run, as for a missed recovery | Free of risk, but a night goes on for hours, and compaction replaces every file. It remains for a run that ends before the copy |
| At once, with the store frozen, as after a crash | A freeze is a pause that the plan may not allow. A store with leases could then give further violations that are not its fault |
| At once, unfrozen | The reads meet the fault in force: they fail on a failing disk, fire triggers on reads, and keep a mount busy that is to lose power |
| **Unfrozen, between two batches of faults** | Chosen. The nemesis's batches and the copy take turns on one lock. The files are a few seconds late, and not of one instant |

The node's init only lists the files. If it copied them it would not read the store's log meanwhile, and a store that fills that pipe stops.
The copy begins only after the failure has been saved and announced, and an error in it is a warning. It takes at most a quarter of the free space, so that the record and the result still fit.

## How to get stacks

| Option | Why not, or why |
| --- | --- |
| Run gdb | It would be needed on every machine of a fleet, would run as root on a team's program, and conflicts with init's own tracing |
| SIGQUIT | A JVM logs its threads and runs on, so a JVM gets it. Go prints its goroutines and exits, which the run would report as a crash |
| `/proc/PID/task/TID/syscall` | It disturbs nothing, but has no frame pointer, and nothing of a thread that spins. It remains for a thread that can't be stopped |
| **Init takes each thread's registers, and another process unwinds** | Chosen. Init already knows how to stop a thread and undo the interruption of its call |

The unwinder is a process of its own, with limits on memory and time, because it parses programs that a team supplies.

A hung Go program's threads are all idle, so its goroutines are needed. The runtime's list of them has no symbol in a stripped program, such as Debian's etcd.
But a goroutine's descriptor points to itself at a fixed offset, so a scan of the heap finds them all, and frame pointers give each stack.

## Holding the cluster

Two wrong guesses showed only when the printed commands were tried. `nsenter --all` fails without root, since it also joins the host's cgroup namespace.
And `gdb -p` was refused: init goes on tracing a thread whose wait it has interrupted, as it does to take a stack, and a thread has only one tracer. So a held node's init lets every thread go.

## Naming the broken node

The rules already knew which nodes had served nothing while the store was not ready. Narrowing the failure's nodes there would have changed verdicts, since an excuse counts if it covers any of those nodes,
and the drain leaves out a node that a miss singles out. So the nodes are narrowed only after the verdict, where the logs are attached.
