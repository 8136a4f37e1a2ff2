# Network faults

Figures are from `cargo bench --profile dev -p sandbox` with 15 nodes and 200 rounds, on a loaded machine.

## Setting rules

Some bugs need scripted steps 20 ms apart, so a change of rules has to take much less than that.

| Way | A cut, median |
| --- | --- |
| Run `nft` with one transaction (21 runs under `unshare -n`, timed by hand with `date`; no script was kept) | 34 ms |
| The same transaction over a netlink socket that stays open | 0.34 ms (worst 1.7 ms) |

So the sandbox uses netlink directly. That also means that a machine needs neither `nft` nor `ip`. The price is about 500 lines of
encoding. We did not try the netlink crates: the usual one for links is asynchronous, where all of this blocks, and
the usual one for nftables runs `nft`. The tests read and edit our rules with the real `nft`, which checks the encoding independently.

## Matching every frame

The first rules matched IPv4 source and destination addresses. A store that spoke by broadcast, multicast or IPv6 was never cut, while the probes, which are
unicast IPv4, confirmed the cut. A destination address can't say who receives a broadcast, so a rule now matches the sender's Ethernet address and the bridge
port that each copy leaves by. Matching the sender's port too would not work across machines, where every remote sender arrives by the one tunnel.
ARP between a node and a client is left alone, since the probes need it and only the kernel can send it.

## Knowing that a pair is silent

The obvious probe sends datagrams and waits. A short wait mistakes a busy machine for a cut, and a long one makes
every partition slow to confirm. A plain echo also can't say which direction failed, and counting at the receiver
would take two rounds of calls to every machine.

One idea settled all three: the firewall lets marked probes through. An exchange with one leg unmarked tests just
that direction, from one end. An exchange with both legs marked, sent after the burst by the same path, is a
barrier: when it returns, the burst has arrived or never will. It also tells a cut from a machine that has died,
which would otherwise *confirm* a partition. All 240 pairs of 15 nodes and a client take 9 ms (worst 22 ms), and
the only timeout left is the one for a dead machine.

Datagrams can't see a rule that lets only TCP through, or a spare link that has no route yet. So the probe also
checks the ruleset's generation number, and that no node has gained a link. Both sabotages are in the tests.

## Delay

| Option | Outcome |
| --- | --- |
| netem | Some kernels are built without it |
| nftables' `queue`, holding packets by id with no copy | Our first choice. Some kernels lack `CONFIG_NFT_QUEUE` too |
| Two taps spliced into each node's link | Delays all of a node's traffic, and means rewiring during a run. Not built |
| One tap on the bridge, with `fwd` rules that divert only delayed pairs | Chosen. A packet socket has since [replaced the tap](new-faults.md#no-tap) |

The plan was netem where there is one and a relay where not. We kept only the relay, since it works everywhere, and a second mechanism would go untested on those kernels. Setting a delay takes 1.7 ms. The relay's throughput
has not been measured: it is one thread for each machine, with no offloads.

## Wrong guesses

- The first draft dropped packets only at the receiver's bridge, so that loss is not applied twice across
  machines. But then a cut from a node to clients depended on every client's machine having the rules. Cuts are
  now enforced at both bridges, and only loss at one.
- The first draft probed while holding the network's lock, so a slow probe would have delayed the next step of a
  script. A change of rules now ends any probe under way.
