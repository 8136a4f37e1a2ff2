# D-800 A node that hangs past a short limit can make a run invalid, and not a store failure

Status: fixed.

In the outside audit's `too-late-node`, n2 holds every request for 5 s after each restart, and the limit is 4 s. With `--seed 23` and a healthy tester, the run was `invalid`:
"no operation succeeded on n2 within 4s, but that could be chance, since other requests too succeeded only after many tries". Such a run never passes.

Cause: `may_be_chance` in `verdict/src/availability/limit.rs` took each key that needed several probes as evidence of a store that fails at random. Here a key's first probe hung at n2, and
another node served its second. At two tries for each key, n2 must fail 28 probes before it is blamed, and probes that hang are sent slowly. A longer limit leaves time for more.

Fix: a driver's `Unserved` event says where its probes went. When a node is judged, the probes to nodes that served nothing are left out,
and keys that failed only there are no sign of chance. At first that held for any key served at its first probe, which could blame a store that serves in bursts.
Subtracting all of the node's probes from the keys' would have needed no new field, but could blame a store that does fail at random.

Test: `availability/hung_node.txt` in `verdict/tests/golden`, with one such node, two, and a store that fails at random.
