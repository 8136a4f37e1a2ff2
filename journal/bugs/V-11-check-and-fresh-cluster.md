# V-11 A plan with a check could not survive a fresh cluster

Status: fixed.

A review of the design suspected it, and an independent test of the verdict reproduced it. With the check `true`, one kill by the host made a correct run `invalid`.

The checks after a harm count as cancelled, and the rule still asked each segment for one after its load. Only the last segment owes that. A segment that is harmed before its first check has a shortfall, so its time does not count.

Test: `a_fresh_cluster_makes_up_for_shortfalls_and_for_nothing_else`, in `verdict/tests/golden`.
