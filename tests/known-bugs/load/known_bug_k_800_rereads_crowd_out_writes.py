#!/usr/bin/env python3
"""After a fault, a driver with no rate and no idle worker issues no write for seconds, although half of its mix is writes."""

import itertools
import json
import os
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "audit/cheats"))
from case import Bench
from obligations import front

plan = front("takes-30-ms:all", workload='timeout = "3s"', seconds=16)
with tempfile.TemporaryDirectory() as folder:
    bench = Bench(Path(os.environ["FAULTLINE_BIN"], "faultline"), Path(folder), 1)
    verdict = bench.run(plan.replace("workers = 24\nrate = 400", "workers = 8\nrate = 0")).verdict
    if bench.command("export", "run", "--to=jsonl", "--out=history.jsonl").verdict != "pass":
        sys.exit(2)
    lines = Path(folder, "history.jsonl").read_text().splitlines()
starts = sorted(op["start"] for op in map(json.loads, lines) if op.get("f") == "write")
longest = max(later - earlier for earlier, later in itertools.pairwise(starts)) / 1e9
print(f"the run gives {verdict}, and issued no write for {longest:.1f} s")
sys.exit(longest > 2)
