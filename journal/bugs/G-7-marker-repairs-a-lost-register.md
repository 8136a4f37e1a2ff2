# G-7 The marker of `weak-reads` repaired a replica that had come back empty

Status: fixed.

- **Found by** an independent test of the core.
- **How it showed.** A node restarted empty, and got only later writes. With registers the run passed 2 times of 2. With lists it was `lost-write`.
- **Cause.** Any answer from a node would do before the marker was written. The marker then replaced what the node lacked, so it seemed to have caught up.
- **Fix.** The marker waits until every node shows the same value, and expects that value, so its success proves that every copy was current. The model allows any lag, so a replica that never agrees makes the run `invalid`, and no violation. If a node shows null, a swap from null is still tried: it repairs nothing, and its success proves a loss.
- **The same mistake elsewhere.** Three final reads trusted what an earlier batch had seen, although a restart may lie between the two. `weak-reads` and `transaction` took an earlier batch's marker, and `log` kept its readers' positions. Each batch starts afresh.
- **Tests.** `a_marker_does_not_repair_a_register_that_a_node_has_lost` and `each_final_read_of_a_group_of_transactions_has_a_marker_of_its_own` in `driver/tests/driver/final_reads.rs`.
- **Cost.** A store whose replicas catch up on a register only at its next write can't pass. The fix caused [G-83](G-83-rolled-back-primary-is-no-longer-a-violation.md).
