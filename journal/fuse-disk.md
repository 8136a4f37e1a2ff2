# The FUSE disk

Real ext4 on a loop device can only drop what is unsynced. It can't tear a write, lose a rename, hold a sync or say which file operation a store is in,
and the store has to be reaped before it is shut down, so a sync in flight always finishes. etcd 3.5.4 acknowledges a write just before its sync, and on ext4 we never caught it.
The figures here are from a development build on three cores of a loaded machine.

## An undo log over an image

| Option | Assessment |
| --- | --- |
| Durable state on the host, and a redo log in memory | Every read must merge the two, and 30 s of a store's appends are held in memory |
| A mirror of the tree in host files, with an undo log | Space can't be reserved, undoing a truncation means copying the file, and a root process follows names that the store chose |
| One image, a block map in memory, and an undo log | Chosen |

The image always holds what a read should see. An append logs only a range, a truncation only block numbers, and a sync just forgets part of the log.
Space is counted in blocks, which gives a full disk its short writes. A naive twin that keeps every state of each file checks that no power loss leaves a sector that was never there.

On a fleet a node's disk must outlive a SIGKILL of everything on its machine, the daemon included, so writing the metadata out at exit would not do.
A lasting disk appends each change of metadata to an index on the host.

## Killing under the disk's lock

A power loss must kill the store before any further request is answered. The daemon is outside the node's PID namespace and can't do that itself.
Our first design had it hold all requests and tell init. But init may be waiting for a traced `exec`, which is waiting for the disk. So init has a second thread that
does nothing but kill when asked. That thread also keeps the FUSE device open, so that a store whose daemon has died hangs until it is killed, and sees no error that it could be blamed for mishandling.

The kernel does not pass `sync` and `syncfs` to a FUSE daemon. A `fuseblk` mount would, but needs root. Trapping them with seccomp works with or without root.

## After a failed sync

Linux marks the pages clean and leaves them in the cache. A store that exits on the error and starts again can read its data back, go on appending, and have a hole after the next power loss.
To survive that, a store must rewrite its log at every start or bypass the cache, and few do.

| Option | Assessment |
| --- | --- |
| Keep the pages until the next power loss | Blames stores that exit on the error, which is the usual advice, and hides every other bug |
| Drop them at once | Hides nothing from the store, so one that retries its sync looks no worse than one that reads back |
| Drop them when the store dies | Chosen. Linux may drop a clean page at any time. A store that retries and goes on is caught, and one that trusts the cache after a restart is not |

A store that acknowledges before it syncs is the exception: [its pages are kept](bugs/N-5-sync-error-on-unsynced-store.md).

## Wrong guesses

We took it that the kernel drops the pages of a write that the daemon fails. It keeps them. The reference store read back a failed write, synced without error, and had a hole in its log
on three nodes after the next power loss. Our tests had failed only appends, where the file's size hides the bytes. The daemon now drops those pages before it answers.

## Controls

`bench/disk-controls` crashes SQLite and LMDB at random file operations, recovery's included, and runs fsx.

| Control | Result |
| --- | --- |
| SQLite (WAL, and rollback journal with `extra`) and LMDB (with and without `WRITEMAP`), under each model | No commit lost and no damage, in 2,000 crashes of each of the twelve |
| The same with syncing off | Both caught within 40 crashes |
| fsx 0.3.2, a million operations on four files | Nothing found |
| 24 ways of writing, under each model and on ext4 | All alike, but that ext4's loop device keeps the three that stop at a drive's cache |

## Which is the default

| | ext4 | `journal` |
| --- | --- | --- |
| One etcd 3.5.4 under power losses: its lost write is found, in runs of 30 s | 0 of 3 | 3 of 3, after 2.6 to 8.2 s |
| Three etcd nodes, 64 writers, no latency added (`bench/disk-throughput --rounds 3`) | 2,846 op/s (2,320 to 2,891) | 2,654 (2,030 to 2,786) |
| The same with syncs of 1 to 5 ms | | 2,082 (2,054 to 2,545) |
| The nightly plan at 5,000 op/s for 15 s, with no faults: the tester's CPU | 10.4 s | 17.8 s |

Bugs count for more than CPU, so the default is `journal`. The daemon's cost is two requests for each commit, and two thirds of it is in the kernel. The loop device's work is not counted for ext4.

Tearing by default did change a verdict. The reference store with `ack-before-fsync` found holes in its log on every node and refused to serve, which is a store failure, where dropping everything
shows the lost write itself. So a plan that could run on either disk loses the same on both, and writes are torn only if it names a model or a fault that needs FUSE.

[The benchmarks](earlier-figures.md#the-testers-cpu) have the cost at full rate. We have not measured the plan with this disk on a fleet of one-core machines, where the daemon shares its core with the store.
