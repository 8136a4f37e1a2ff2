# X-813 Shortages of CPU time excused a whole night

Status: fixed. It is also R-111 and R-120.

- **Found by** a review, and by an independent tester at full size, where excuses covered over 98% of each load.
- **Cause.** Each shortage excused the next `ready.heal` too. The problems were kept in the controller's state, so a machine had at most 32 of a kind, and the last grew to cover all later ones. On 150 machines even those could outgrow the state's value.
- **Fix.** Starvation is [logged as events](../starved-time.md), and only slows limits while it lasts. Every occurrence of another transient problem is logged apart, and the state keeps only the latest.
- **Tests.** `the_hundredth_brief_shortage_is_as_brief_as_the_first`, `a_night_has_few_spells_and_each_is_as_bad_as_its_worst_sample`, and `a_problem_that_keeps_returning_excuses_nothing_in_between_and_its_committed_copy_does_not_grow`.
- **Limit.** One machine's trouble still counts for the whole cluster, since a black box does not say which nodes wait for which. The fix was not run on a fleet at full size.
