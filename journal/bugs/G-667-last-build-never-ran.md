# G-667 A plan with three builds passed although the last never ran

Status: fixed.

An independent test of the operator's tools found it, with `scheduler = "rounds"`. After 20 s the nodes ran v2, v2 and v1. The run passed, although v3 dropped one write in five.

Coverage asked for one confirmed `upgrade` in each group, whichever build that reached.

The journal now has the build with which an upgrade started each node. A run that draws actions is `invalid` if a group was upgraded, but none of its nodes as far as the last build. A run of an earlier version has no builds in its journal, and is judged as before.

Test: `a_run_that_draws_upgrades_must_reach_the_last_build`, in `nemesis/tests/actions`.

Cost: a short run with three or more builds may be `invalid`. No scheduler owes the last build: to take one node there at once would put it several releases ahead of its peers, which a store need not support.
