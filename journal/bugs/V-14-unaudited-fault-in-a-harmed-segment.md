# V-14 An unaudited fault in a harmed FIFO segment made the whole run invalid

Status: fixed.

A review of the design suspected it, and an independent test of the verdict reproduced it. It took `audit_queues = 0` and a kill by the host.

Two lists said what a fresh cluster makes up for, and only one had this reason. The reason is a shortfall where it is made, and both lists are gone ([V-1](V-1-fresh-cluster-erases-a-loss.md)).

Test: `a_fresh_cluster_makes_up_for_shortfalls_and_for_nothing_else` has the rule, with another shortfall. The FIFO run that showed the bug passes.
