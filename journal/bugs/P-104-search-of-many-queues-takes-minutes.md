# P-104 The search for messages missing from thousands of queues took 12 minutes

Status: fixed.

- **Found by** two runs of the at-least-once plan with seeded bugs, [on a fleet](../full-fleet.md). Both had shown a violation in their first minute, but their results came long after the other runs'.
- **Cause.** The search lasts 32.5 s, and each of its steps counted for at most 1 s, so that a stall of the tester could not shorten it. A step asks each queue 24 times, which took 15 to 25 s there.
- **Fix.** The rest of a step counts too, for each second in which the store answered, once a later step has asked every queue again. The search still needs five steps in a row with no unknown dequeue.
- **Test.** `a_long_step_of_a_search_counts_once_another_has_followed_and_only_while_the_store_answered`. No run on a fleet has been made with the fix.
