#!/usr/bin/env python3
"""Runs at well under the plan's rate are a plain "pass" in the `summary.md` that the documented nightly job publishes.

With `--seeds`, neither that file, `junit.xml` nor `index.html` has the rate that was tested.
Control: each run's own `summary.md` gives it in the headline.
"""

from rig import control, finish, not_set_up, refstore, run, workload

batch = run(refstore() + workload('"register"', "min_rate = 0.05", rate=3000, workers=4), {}, "--seeds", "2")
control(batch, "pass")
SHORT = "3,000 op/s"
own = [path.read_text().splitlines()[0] for path in batch["folder"].glob("*/summary.md")]
print(*own, sep="\n")
if not all(SHORT in line for line in own):
    not_set_up("the runs reached their rate")
silent = [
    name for name in ("summary.md", "junit.xml", "index.html") if SHORT not in (batch["folder"] / name).read_text()
]
finish("summary.md" not in silent, f"the batch's files that lack the rate: {silent}")
