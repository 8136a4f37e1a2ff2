# L-601 A known bug that spoils the hot keys stopped an unchanged build's gate

Status: fixed.

`--allow-known` exited with 3 unless the keys that passed held half of the operations. One lost write makes a hot key violated, so a build with `replay-skips-log` got through its own gate in none of 10 tries.

- **Cause.** The rule is older than [the search of each violated key](L-3-new-anomaly-on-a-known-key.md), which finds all of a key's replies legal but those that its anomalies involve.
- **Fix.** A key that was searched to its end counts as checked if its anomalies involve at most a tenth of its operations.
- **Tests.** `a_searched_key_counts_as_checked_only_if_nearly_all_of_its_replies_were_legal`. A store that damages half of its reads still gives 3, in `a_known_failure_is_still_a_violation_and_only_a_new_one_fails_with_allow_known`.
