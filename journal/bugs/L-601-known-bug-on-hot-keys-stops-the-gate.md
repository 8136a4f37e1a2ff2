# L-601 A known bug that spoils the hot keys stopped an unchanged build's gate

Status: fixed.

`--allow-known` exited with 3 unless the keys that passed held half of the operations. One lost write makes a hot key violated, so a build with `replay-skips-log` got through its own gate in none of 10 tries.

- **Cause.** The rule keeps a known signature from hiding a second bug. But a gate looks for that bug by [comparing with the earlier build](../gate.md), and each violated key [is searched](L-3-new-anomaly-on-a-known-key.md) for other kinds.
- **Fix.** In a gate, the replies that the search found legal count toward the half.
- **A wrong first fix** counted them for every run. The audit's `blame/known-violation-on-the-hot-keys` then exited with 0. A signature that the plan lists is compared with nothing, so it keeps the old rule.
- **Tests.** `a_bug_on_every_key_gets_through_its_own_gate_and_not_past_a_plan_that_lists_it` and `a_searched_key_counts_as_checked_but_for_its_wrong_replies`.
