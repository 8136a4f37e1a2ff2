# B-414 A frozen agent got a store in regions blamed

Status: fixed.

An independent test of the operator's features found it. With `[network]`, the agent relays the nodes' packets. It was frozen for 2 s, which is too short to count as an outage, and the reference store got a `store-failure`
for its latency, or for a check command.

If such a plan has objectives or checks, the nemesis sends each agent a heartbeat every 20 to 100 ms, and logs `RelayLagged` when one is late (`nemesis/src/episode/relays.rs`).
The limit on latency leaves out that time, and as long again for an election. A check that failed during a lag of over 100 ms is run again. A recovery that is late by less than the lag is inconclusive.

The tests are `a_relay_that_stands_still_is_logged` in the nemesis, and the two cases with `relay-lagged` in the golden `availability/objectives.txt`.
The cost is a new kind of event, and up to 50 calls a second to each agent.
