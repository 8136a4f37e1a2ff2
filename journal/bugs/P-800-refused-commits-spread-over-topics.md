# P-800 A log that refused every commit between two kills passed

Status: fixed, with a limit.

- **Found by** the audit's cheat `obligations/commits`: 13 refusals over 4 topics in 0.7 s, and then the kill that cured the store.
- **Cause.** A correct store refuses a commit after a rebalance, so a group's offsets held up the next fault only after 3 refusals. Those were counted for each topic alone.
- **Fix.** A refused commit holds up the next fault until the same consumer group commits in any topic, or is not tried again for a quarter of `ready.heal`. A first fix needed three refusals in a row on one driver, and a fault could still come before those.
- **What lost.** A commit as an obligation: it needs an assignment, and a correct store may give a new member none for a whole session timeout. Waiting for the refused topic itself: where members keep leaving, some topic always has a refusal.
- **Cost.** After a rebalance, the next fault waits for the group's next commit.
- **Limit.** The next fault does not wait for a commit that nobody has tried.
- **Test.** `a_refused_part_lags_until_it_takes_a_write_in_any_group`.
