# D-722 A run passed although a restart lost a key between the final reads of two replicas

Status: fixed.

A tester of the core found that [D-603's fix](D-603-restart-during-the-final-reads.md) missed the usual case. A node of three exited as the plan expected, after 10% or 30% of its final reads, and came back without a key that it had been asked for. No key was read again, and 3 runs of 3 passed.

A driver reads up to 20,000 keys at their first replica, then at their second, and so on, and only a key's last read is marked as final. The controller read again only the keys whose *final* read began before the restart. D-603's tests had one node.

The controller now reads every key again after a restart.

Cost: each further pass is a whole one.

Test: `as_root_a_key_that_one_replica_loses_before_the_last_is_asked_is_read_again` in `e2e/tests/cheats/endings.rs`, whose run passed without the fix.
