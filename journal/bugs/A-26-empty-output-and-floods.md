# A-26 An empty `{{ output }}` dropped its argument, `conform` flooded, and a rate exceeded its offer

Status: fixed.

- `["test", "-s", "{{ output }}"]` became `test -s`, which is true, so the probe passed before its action and the run was `invalid`. An argument that uses `output` is now kept when it is empty, unless it has an `if`. All others are left out as before.
  Test: `an_empty_output_stays_an_argument_unless_a_condition_leaves_it_out`.
- `conform` restarted a program with an import error every 100 ms for a minute, and printed 6,800 lines. The pause now grows fourfold after each such end. Giving up at once would refuse a program that connects as it starts.
  A node's log follows only if the failure is not the adapter's own, and is that of a node that serves clients. Test: `a_program_that_ends_at_once_is_started_a_few_times_and_still_finds_a_late_store`.
- "328 op/s of 100 offered" was true: the reads that follow a fault are sent on top of the plan's rate. The summary now says so. Test: `a_rate_above_the_offer_is_explained`.
