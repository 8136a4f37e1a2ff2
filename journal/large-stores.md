# Faults on a thousand nodes

After each change of the network every node probed every other, and sent heartbeats to all of them. A partition of 100 ms lasted 0.35 s at 50 nodes,
1.9 s at 100 and 29 s at 250.

## What confirms a fault

| Option | Why not, or why |
| --- | --- |
| All pairs, sent faster | A million pairs at 1,000 nodes, twice for each fault |
| Only reading the rules back | That shows a mechanism and no effect. It misses a second path, and a rule that matches nothing |
| A fixed number of random pairs | One node that escapes a cut of 500 would seldom be drawn |
| **Read back, and probe each named node with one node of each class** | Chosen. The rules divide the nodes into classes that the firewall treats alike, so a node that is missing from any set is always found |

Up to 32 nodes every pair is still probed.

## The other costs that grew with the cluster

- Each sender had its own ingress chain and sets. One chain now serves 255 links, and equal sets are shared.
- A ring needed a cut for each node, which is more rules than a machine takes. Above 32 nodes it has five arcs.
- Each template was given a list of all nodes, whether or not it used that. The list is now built on use.
- The watchdog polled every node every 250 ms. Now 64 take their turn, beside those that a fault or a crash has just touched.
- Nodes found clients by ARP, and all of a host's namespaces share 1,024 learned entries. Static entries are outside that limit.
- Each query about a node took its own connection, and only 64 were kept open. At 100 nodes, TLS handshakes were 40% of all CPU. A limit on the queries at once
  took that size from 91 to 174 faults a minute, on a busy machine. We had not expected this cost, and a profile found it.

## Result

At 250 nodes the partition now lasts 123 ms, and 134 fit in a minute where 1.4 did. At 500 its median is 267 ms, but the longest was 562 ms, which misses the goal of 0.5 s.
[The benchmarks](earlier-figures.md#large-stores) have every size.

What is left grows with the nodes and no longer with their square: a partition from the rest names every node, and each episode ends by confirming that all of them run.
Only partitions were timed, on one machine, with plain directories as disks. The memory that the refusal assumes for a FUSE daemon is an estimate.
