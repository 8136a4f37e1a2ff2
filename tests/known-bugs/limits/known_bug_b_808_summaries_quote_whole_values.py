#!/usr/bin/env python3
"""`summary.md` is for a job's page (docs/guides/ci.md), which GitHub refuses above 1 MiB.

The explanation of a violation quotes a history's values in full, so with large values the summaries and the terminal get
megabytes. `report.html` clips them. The control has short values.
"""

import json
import subprocess
from pathlib import Path

from rig import FAULTLINE, SCRATCH, finish, not_set_up


def sizes(length):
    history, out = Path(SCRATCH.name) / "history.jsonl", Path(SCRATCH.name) / f"out-{length}"
    lines = [{"faultline": 1, "model": "register"}]
    for seq in range(40):
        f, value = ("read", "w" * length) if seq % 2 else ("write", "v" * length)
        lines.append(
            dict(worker=0, seq=seq, key=f"k{seq // 2}", f=f, value=value, start=2 * seq, end=2 * seq + 1, outcome="ok")
        )
    history.write_text("".join(json.dumps(line) + "\n" for line in lines + [{"issued": {"0": 40}}]))
    done = subprocess.run([FAULTLINE, "check", history, "--out", out], capture_output=True)
    if done.returncode != 1:
        not_set_up(f"the check ended with {done.returncode}")
    return {"stdout": len(done.stdout), **{name: (out / name).stat().st_size for name in ("summary.md", "junit.xml")}}


if max(sizes(10).values()) > 1 << 20:
    not_set_up("the control's summaries are large")
large = sizes(1 << 20)
finish(max(large.values()) <= 1 << 20, f"with values of 1 MiB the sizes are {large}")
