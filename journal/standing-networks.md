# Regions, and the links between them

A store across regions fails differently: a quorum waits for a far node, and a follower there is always behind. `[network]` gives the delay and bandwidth
between regions and zones for a whole run.

| Option | Outcome |
| --- | --- |
| `netem` and `tbf` on each link | Not every kernel has them, which is why delays already go through the relay |
| A `delay` fault that is never healed | Every recovery window would overlap a fault, and no heal could be confirmed |
| **A rule of its own kind, under all faults** | Chosen. The relay adds a fault's delay to the link's, and each probe of a fault or a heal checks the links too |

Bandwidth is shared by all the nodes at a link's ends, as a real link's is. A frame waits for at most 200 ms in its queue and is then dropped, so TCP
slows down. The probe sends a train of datagrams, and checks that the last comes no sooner than the bandwidth allows. A busy machine can only make
it later, so that check can't raise a false alarm.

Links are not probed between faults. So a change of the firewall by anything else is remembered, and fails the next probe even if the rules have been
written again since.

A random draw of victims would seldom be a whole region. One episode in four of the search therefore takes a region or a zone.
Clients are in no region: a client far from its node would only widen every interval, and hide stale reads.
