# G-310 Damage that a store found after it was ready never got its `repair`

Status: fixed.

An independent test of the operator's tools saw it twice. With `repairs = true` the damage ended at readiness, although the plan's `repair` had not run. A store that found a flipped bit 3 s later was blamed, and restarted on the same disk again and again.

If the plan has a `repair` for a node that has not exited since its damage, the nemesis logs `AwaitingRepair`. A corruption then lasts until the node has exited and the store is ready again, and a wipe for its usual 10 s.
To keep the node in the fault budget instead would have refused later damage to other nodes, which such a plan allows.

The test is `damage_that_is_found_after_readiness_gets_the_plans_repair_and_excuses_one_exit` in `nemesis`. The cost is one new event. This fix went too far, which [G-200](G-200-harmless-damage-excuses-any-later-abort.md) and [G-208](G-208-pending-repairs-wipe-every-node.md) correct.

Each new test was seen to fail with the fix taken out.
