# G-128 One refusal began a group's final read again

Status: fixed.

- **Found by** an independent test of the core.
- **How it showed.** A correct store of 9 nodes that refused half of its requests could not pass a group model, although `min_success` was 25%.
- **Cause.** A final read needed a success from every node in a row.
- **Fix.** After the last heal, a refused read is tried up to 12 times at its node. That store then passes under `weak-reads` and `lock`. The other models but `watch` have the same change, and were not run against it.
- **Watches.** A replay takes several calls on one connection, and a first attempt to repeat them was undone, since its run had not ended after about 90 s. A refused poll closes its watch, so each try now opens a new one where the last ended, with 12 tries for each. The marker and the last call are repeated too. The test is `as_root_watches_outlast_frequent_refusals`.
- **Test.** `a_groups_final_read_outlasts_frequent_refusals`. With random refusals, it finished 3 final reads of 20 before the fix and 16 after, on busy cores, so it refuses every seventh request instead.
- **Cost.** A node that refuses everything gets more requests.
