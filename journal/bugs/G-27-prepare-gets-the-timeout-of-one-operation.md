# G-27 The libraries' `prepare` had one operation's time for all nodes, so 15 slow ones were never ready

Status: fixed.

- **Found by** an independent test of the clients.
- **Cause.** The Python library asked the nodes in turn, 0.8 s each, and its program was killed at 11 s. The Go library had one deadline of 1 s for them all.
- **Fix.** Both prepare through the first node, and then ask the others at once. In Go each step has a timeout of its own.
- **Tests.** `test_prepare_asks_every_node_at_once_and_needs_them_all` and `TestPrepareAsksTheLaterNodesAtOnceAndNeedsThemAll`, which failed before the fix.
- **Cost.** A Python client with a `prepare` makes one more connection.
