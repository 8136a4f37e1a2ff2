# K-9 A long run could report a witness that was not minimal

Status: fixed.

A witness that is found during a run is minimized against a relaxed history, in which a swap that is still under way is a plain write. Against the real history one of its operations can be needless.
A record of over 5 million operations kept that witness as its result.

The relaxed swap matters only by explaining a refusal, or by leading to a pending swap. So such a witness is now kept only if it has at most three operations and no refusal that hides what it found.
Any other key is checked whole at the end, as in a short run, if it fits in `key_memory`.

Cost: a long run with such a witness reads its record once more before its verdict.

Test: `the_witness_from_a_long_run_is_minimal` in `analysis/tests/long_runs.rs`.
