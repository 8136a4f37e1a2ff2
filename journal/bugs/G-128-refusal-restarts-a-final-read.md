# G-128 One refusal began a group's final read again

Status: open.

- **Found by** an independent test of the core.
- **How it showed.** A correct store of 9 nodes that refused half of its requests could not pass a group model, although `min_success` was 25%.
- **Cause.** A final read needed a success from every node in a row.
- **Fix.** After the last heal, a refused read is tried up to 12 times at its node. That store then passes under `weak-reads` and `lock`. The other models but `watch` have the same change, and were not run against it.
- **Still open.** `watch`, whose replay takes several calls on one connection. We tried repeating those too. The run had not ended after about 90 s, so that was undone. `as_root_known_bug_g_128_watches_outlast_frequent_refusals` is expected to fail.
- **Test.** `a_groups_final_read_outlasts_frequent_refusals`. With random refusals, it finished 3 final reads of 20 before the fix and 16 after, on busy cores, so it refuses every seventh request instead.
- **Cost.** A node that refuses everything gets more requests.
