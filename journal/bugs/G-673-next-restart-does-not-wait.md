# G-673 A restart did not wait for the node that an earlier step had restarted

Status: fixed.

- **Found by** an independent test of the operator's tools.
- **How it showed.** With only `restart` actions, a drawn episode had two of three in-memory nodes empty at once, and a correct store got a `store-failure` in 4 runs of 5.
- **Cause.** A step waited for the store only between its own nodes, so the next step stopped its first node at once.
- **Fix.** A restart, an upgrade, a downgrade, a restore or a change of members first waits for the store, if an action has restarted a node since it was last found ready.
- **Test.** `a_restart_waits_until_the_store_is_ready_after_that_of_an_earlier_step`. The finder's script no longer shows the bug.
- **Cost.** Such steps can no longer follow each other faster than the store recovers. Use `kill` for that.
