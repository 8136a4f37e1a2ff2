# D-490 `faultline check` of a run ignored the plan's limits for a key

Status: fixed.

A tester of the core found it. A run with a small `tester.key_memory` was `unknown`, and a plain check of its folder passed. That pass was earned, but a run that had passed with larger limits could likewise check as `unknown`.
The flags had defaults of their own. For a run they now default to the plan's values. The test is `keys_that_run_out_of_memory_are_unknown_and_listed` in `e2e::runs`.
