# D-800 A node that hangs past a short limit can make a run invalid, and not a store failure

Status: open.

In the outside audit's `too-late-node`, n2 holds every request for 5 s after each restart, and the limit is 4 s. With `--seed 23` and a healthy tester, the run was `invalid`:
"no operation succeeded on n2 within 4s, but that could be chance, since other requests too succeeded only after many tries". Such a run never passes.

Cause: `may_be_chance` in `verdict/src/availability/limit.rs` takes each key that needed several probes as evidence of a store that fails at random. Here a key's first probe hung at n2, and
another node served its second. At two tries for each key, n2 must fail 28 probes before it is blamed, and probes that hang are sent slowly. A longer limit leaves time for more.

A fix would leave out the tries that went to the node that is being judged. A driver's `Unserved` event does not say where they went.

Test: `known_bug_d_800_a_node_that_hangs_is_blamed`, a script in `verdict/tests/golden`. Its first case is the control.
