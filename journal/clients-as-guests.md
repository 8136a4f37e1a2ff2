# Store clients as guests

## The problem

In a simulated run the driver and the nemesis are tasks of the supervisor, which has no socket on the simulated network. Yet the run must test what a real one does:
the same built-in adapters, with their shards, their connections, their revisions and their operator actions. At least four of those adapters use libraries that dial for themselves,
so they can't be handed a simulated stream.

## Where the built-in adapters run

| Option | For | Against |
| --- | --- | --- |
| In the supervisor, over simulated streams | No switch of process for each operation | Only the reference store's adapter could do it. The supervisor would parse a store's bytes |
| In a guest, through the protocol of adapter programs | No new protocol | That protocol has no members of a shard, no connection for each client and no way to drop a call. It would also turn on the driver's rules for programs: spare processes, hangs and late answers |
| **In a guest, through a protocol that mirrors the `Adapter` and `Client` traits** | The driver can't tell the difference | A second protocol, of about 900 lines |

The proxy denies `clippy::missing_trait_methods`, so a new method of either trait can't be left to its default by accident.

## Which program serves them

The simulator decodes all of a program's code before it runs any. Each figure is one run of `simulate`, user and system time, on a busy machine.

| Program | Code | CPU to start and exit |
| --- | --- | --- |
| `true` | | 0.02 s |
| `faultline --version`, release build | 77 MB | 0.75 s |
| **`faultline-adapters`**, development build | 9.7 MB | 0.11 s |

A hidden subcommand alone would have cost more than the 0.5 CPU-s that a whole run may spend beside its load. One server for each role holds all of that role's adapters, since the nemesis
opens a fresh adapter for some checks.

## Methods that can't wait

`Client::is_open` returns at once, and built-in clients answer it by peeking at their socket. The driver uses it to avoid sending on a connection that a kill has closed.

| Option | Against |
| --- | --- |
| Check in the guest when a call arrives, and fail the call | Every idle client fails once after each kill, which a real run never shows |
| Poll on a timer | Wakes the guest in idle time, and is stale between two polls |
| **Check each idle client whenever the guest's runtime is about to sleep** | One peek for each idle client and wake-up |

A socket that closes wakes tokio even if no task waits for it, so the last option learns of it at the same virtual instant. The same hook flushes the answers, which batches them.
RabbitMQ's client closes on a thread of its own, so its clients are found closed only at the next wake-up.

## A machine for each guest

A sandbox gives each command an empty `/tmp`. With one simulated machine for each role, an action's second `mkdir /tmp/x` would have failed, and counted against the store.
Volumes for each guest would have changed the kernel's paths. A pool of machines, each wiped before it is reused, took 60 lines.

## The calls that were missing

| Found by | Lacked | How it showed |
| --- | --- | --- |
| `timeout` | POSIX timers | Named as unsupported |
| etcd 3.6 | `TCP_INFO`, which gRPC reads | Named as unsupported |
| `pgrep`, `ps` | Other processes in a listing of `/proc` | **Silently:** they found nothing |
| The Python library for adapters | `/proc/thread-self` | The adapter crashed, and the run was `invalid` |

The last two show the weak spot: a missing call is named, but a missing file of `/proc` is only `ENOENT`. The control without faults catches a store that needs one to start.
`signalfd`, `memfd_create` and Unix sockets with a name were added too, though none of these stores' plans needs them.

`faultline doctor` names the first gap of each store that is not yet supported: `prctl` operations for PostgreSQL and MongoDB, `SIOCGIFCONF` for MariaDB, and passing descriptors for RabbitMQ.

## A wrong guess

`doctor` first reported that replays of ZooKeeper, Garage and Valkey differed, and the difference vanished whenever every call was logged. The guesses were the search for busy waits,
the length of the folder's name, the free disk and stalls of the supervisor, and a test of each found identical traces. The cause was the `timeout` command around the experiment:
its SIGTERM cancelled the trial in progress, as it cancels any run, and `doctor` compared the cancelled replay with its run. A signal now ends `doctor`.

## The one run that failed

Of 44 first runs, two lacked the files and the option above, and one more did not pass: `etcd-all` ended in a store failure. Its log shows etcd 3.4.23 starting while every read failed with `EIO`.
etcd renamed each of its snapshots to `.broken`, and every later start ended with `wal: slice bounds out of range`. The renames are etcd's own, so the emulator is not suspected. It has not been tried on the real engine.
A simulated hunt of etcd 3.6.8 ended with the same line, after a start at which every read had failed.
