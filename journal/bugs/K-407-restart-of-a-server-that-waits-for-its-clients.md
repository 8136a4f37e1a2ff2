# K-407 PostgreSQL's `restart` action was `invalid`

Status: fixed.

At SIGTERM PostgreSQL waits for its sessions to end, and the load's never do. So the node was killed at the limit, and the action was unconfirmed.

A node that still runs 3 s after SIGTERM now has its clients' connections reset, as [G-770](G-770-idle-sessions-hold-up-the-stop.md) does at the end of a run.
Resetting them at once was rejected: how a store treats the requests that are in flight when it stops is much of what a restart tests.

Test: `a_node_that_lingers_at_sigterm_loses_its_clients_once`.
