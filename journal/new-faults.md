# Holds, half-open connections, starvation and lost writes

No fault could make an old message arrive after a newer one from the same sender, leave one end of a connection open while the other reconnected,
or make a store slow without stopping it. And all damage to a disk left a bad checksum or a missing file.
Figures are from two cores of a busy VM, at `opt-level=1`. Whether these faults catch more bugs was not measured here.

## Holding packets

| Way | Finding |
| --- | --- |
| A cut, and TCP's retransmission | Delivers nothing once the sender's socket is gone, and nothing over UDP |
| A proxy that ends each connection | Would hold any amount. But it changes addresses and acknowledgements, and can't take over a connection that is open. Not built |
| A queue that forges acknowledgements | The same gain. The relay would then need its own retransmission and flow control. Not built |
| **A queue of frames in the relay** | Chosen. Any protocol, and no trace while it is not in force |

The price is that a TCP sender puts only one congestion window in the queue. We expected a sender's reset to destroy the held data at the receiver, and planned to delay it.
Linux lets the receiver read the data first, which a test pins.

A new connection is told from an old one by its handshake, so no socket is listed, and machines need not agree. For the same reason `one-connection` chooses in each direction apart.

A survey can't see a hold that takes only some connections, nor a release. So each sender has a canary datagram, which the hold keeps whatever its scope, and sends behind the store's frames.
An unconfirmed heal is never retried, so the relay keeps the canary and repeats it, in case the network between two machines has lost it.

**Half-open** needed no mechanism of its own: it is one `connection-reset` under a hold of the open connections. Its heal delivers the resets. Dropping them would leave an idle peer
waiting for ever, and a correct store with no keepalive would be blamed.

### No tap

The relay used a tap, and `/dev/net/tun` is often closed to ordinary users. A veth pair with a packet socket needs only the hub's own capabilities.
`PACKET_VNET_HDR` carries unfinished checksums and segmentation through the relay, so no offload has to be turned off. Its throughput was not compared with the tap's.

### How soon traffic flows after a heal

`cargo bench -p sandbox -- heals`: 20 connections each send 100 bytes every 10 ms through a fault of 1.7 s. The time is from the heal until a connection has had all its echoes.

| Fault | Median | Worst |
| --- | --- | --- |
| A cut, both ways or one (three runs) | 5 to 8 ms | 9 ms |
| 50% loss, before (one run) | 359 ms | 1.7 s |
| 50% loss, with each connection's last segments repeated at the heal (two runs) | 6 to 7 ms | 55 ms |

The guess was that partitions wasted this time. They did not: the relay already repeated their last segments, after a fixed wait of 15 to 20 ms, which is now gone.
The waste was after `packet-loss`, and after any cut without root. In exchange, TCP under a loss now passes through the relay.

## Starving a CPU

| Way | Finding |
| --- | --- |
| `cpu.max` | Needs root, and a change to the host's `cgroup.subtree_control`. A store that needs little CPU stays under any quota. Not built |
| A rival that spins, with the store at idle priority | Wastes a core, and starves the tester's processes too. Not built |
| **The freezer or SIGSTOP, on and off** | Chosen. No root and no load |

A second thread in init would have raced with every pause, start and traced call. So init's own loop imposes each stop, and lifts it before anything that needs the store to run.
A strobe needs that at each jump, so the two can't share a node. The tracer used to thaw only a store that was wholly frozen. One with a thread in a stalled sync never is, so it now thaws any that has been told to freeze.

## Losing a write

Dropping a write when it is made shows nothing until the page cache is emptied, and would need a new shape of fault, which damages a running node.
Undoing it after a kill gives the same files, and fits the budget and the excuses that `truncate` has. The old bytes were in the undo log already, so a write costs no more.

`damaged_disks` has promised a wipe, flipped bits and a lost tail. A store can detect the first two, and can guard against the third with a length. A lost overwrite of a vote leaves an older
vote with a valid checksum, and a correct Raft store then votes twice. That is more than was promised, so it has its own tolerance, `lost_writes`, which is off.

## What "all" may add

A held link is a delay and a partition, a half-open connection is those and a reset, and starvation is many pauses. So a store that is correct under the old kinds is correct under these.
A plan that left an old kind out may have had its reason, so it leaves out the new kinds that imply it. That also keeps the line from an earlier refusal valid on a machine that lacks an ability.
The migration of old run folders leaves the new kinds out too, or `check` would have called every old run of `"all"` invalid.

A run of `"all"` with `--duration 5s` on three nodes took 32.2 s with 18 kinds, and 31.3 s with 21 and that day's [faster probes](node-cpu.md) and other changes (one run each).
