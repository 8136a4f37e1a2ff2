# D-481 A nemesis that took over restarted no node while it waited for the store, and then blamed the store

Status: fixed.

A tester of the faults found it, by killing the nemesis once during an episode. A correct store got `store-failure` if a node made an expected exit during the successor's recovery, or if a `restart` needed its SIGKILL.
One that took 5 s to stop was left stopped, and the run was invalid.

The watchdog began only after the takeover, which includes the whole wait for readiness. And a node that had been sent SIGTERM counted as running, so nothing waited for it, killed it or started it.

The watchdog now begins as soon as the predecessor's faults are undone. A node's status says whether it is terminating, and every recovery waits for such a node, kills it after 10 s, and starts it. That covers a restart that an outage cuts short too.

The tests are `a_successor_restarts_a_node_that_exits_while_it_waits_for_the_store` and `a_successor_waits_for_a_node_that_is_stopping_and_kills_it_only_if_it_must`, in `nemesis/tests/actions`.

A node's status has a new field, `is_terminating`, which is false if an agent leaves it out. A successor gives a stopping node a fresh 10 s.
