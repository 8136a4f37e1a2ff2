# P-800 A log that refused every commit between two kills passed

Status: fixed, with a limit.

- **Found by** the audit's cheat `obligations/commits`: 13 refusals over 4 topics in 0.7 s, and then the kill that cured the store.
- **Cause.** A correct store refuses a commit after a rebalance, so a group's offsets held up the next fault only after 3 refusals. Those were counted for each topic alone.
- **Fix.** Three refusals in a row of the same consumer group's commits, in whichever topics, hold up the next fault too.
- **What lost.** A commit as an obligation: it needs an assignment, and a correct store may give a new member none for a whole session timeout. One refusal as enough: where members keep leaving, some topic always has one.
- **Limit.** The next fault does not wait for a commit that nobody has tried, or that one driver has been refused fewer than 3 times.
- **Test.** `a_part_that_is_refused_once_in_each_of_several_groups_lags`.
