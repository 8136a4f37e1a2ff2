# D-3 A correct lock store's run can end `invalid`, with "no read succeeded" after a heal

Status: open.

The audit's scenario `group-end-lock` showed this once, with `--seed 3`, and held with `--seed 2`. The reference store was partitioned, and the next fault began 0.34 s after the heal.
The record had no successful read in that recovery window, so the run was invalid. The recorder that the scenario kills was lost only afterwards.

The cause is not known. The nemesis ends a window by the drivers' reports, and the verdict judges it by the record, which does not count a final read. So a retired lock's final read may have ended the window.

No fix has been tried, and there is no test yet. `python3 -B tests/promises group-end-lock --seed 3` draws the same faults, but not the same timing.
