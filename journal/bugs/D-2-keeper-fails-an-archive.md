# D-2 A keeper's upkeep could fail `fleet fetch --archive`

Status: fixed.

On a slow machine `as_root_a_run_that_died_is_listed_and_is_archived_with_its_facts_but_not_without_a_silent_machine` failed with "the archive was changed or deleted meanwhile", although no other command ran. Nothing was lost.

The fix of [O-11](O-11-unfinished-copy.md) brought this. A keeper rewrites the run's entry before it removes an unused copy, and when it joins the keepers. That fails the commit of any attempt that is under way.
Which of the two happened in that test is not known.

A fetch now makes a new attempt, up to 8 in all, if the entry was rewritten and still names the attempt that the fetch is replacing. Repeating only the commit would be unsafe, since the keeper may be removing this attempt's copy.
The cost is that the run is uploaded again. That was not enough for [a slow upload](D-640-keepers-fail-every-attempt.md).

Test: `a_fetch_is_archived_although_a_keeper_rewrites_the_entry_meanwhile` in `agent/src/archive/simulation/cases.rs`.
