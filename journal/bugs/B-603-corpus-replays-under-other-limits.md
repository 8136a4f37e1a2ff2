# B-603 A corpus replayed a failure in a plan that does not allow its faults

Status: fixed.

An independent test of the fleet found it. A plan drew one of two modes, and only one had power losses. `hunt --shrink --corpus` shrank a failure of that mode. A later run of the other mode got its power losses, and was a `violation`.

A corpus replays a failure in plans with the same limits. The hunt filed each failure under the limits of its first draw, and not of the run that had failed.

Both kinds of hunt file it under the plan of that run's seed. An entry that an earlier build filed wrongly can't be told from a right one, so such a corpus must be deleted.

Test: `a_shrunk_failure_enters_the_corpus_under_the_limits_of_its_own_draw`.

Cost: none.
