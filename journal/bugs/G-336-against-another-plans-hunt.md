# G-336 `--against` took the folder of another plan's hunt

Status: fixed.

An independent test of the operator's tools saw it by reading, and a later one reproduced it as G-166. A signature such as `register/corrupt-value` names no store, so any other plan's failure made this plan's known, and `--allow-known` exited with 0.

A fleet's builds are kept by the plan's name, but `hunt.json` did not have that. It now has `plan`, and a hunt refuses a folder with another. For an earlier version's folder it takes the name from a run's result.

Test: `another_plans_hunt_excuses_no_failure`. It failed before the fix.

Cost: two plan files that differ only in the store's build need the same `name`.
