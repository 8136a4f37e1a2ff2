# L-3 `--allow-known` exits with 0 for a new anomaly on a key that has a known one

Status: open.

A key is reported for one anomaly. If a key has a stale read, which the plan lists as known, and later returns a value that nobody wrote, the result lists only the known signature and a note.

No fix has been tried. Each violated key can be scanned for the anomalies that need no search, and the result needs room for more than one anomaly on a key. Two bugs with one anomaly are a true limit.

Test: `known_bug_l_3_a_key_with_a_stale_read_is_also_reported_for_a_later_corrupt_value` in `analysis/tests/long_runs.rs`.
