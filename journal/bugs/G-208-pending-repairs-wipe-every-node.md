# G-208 Repairs that were pending on every node wiped them all

Status: fixed.

An independent test of the fix of [G-310](G-310-late-damage-gets-no-repair.md) found it. Three nodes in turn got a harmless bit flip, and each was left due a `repair`, outside the fault budget. All three then made an exit that the plan expects, and `rm -rf` ran on each.

A node gets that repair only after an exit that nothing else accounts for. It then counts as damaged until the store is ready again, and if that is more than the plan tolerates, no later loss or failure is blamed on the store.
The test is `late_repairs_follow_only_unexplained_exits_and_too_many_at_once_excuse_a_loss` in `nemesis`.
