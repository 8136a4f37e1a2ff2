#!/usr/bin/env python3
"""Malformed input exits with 2 (Q29). One wrong number in a run's folder makes `check` or `report` abort, panic or spin."""

import json
import subprocess

from rig import FAULTLINE, PLAN, Run, finish, not_set_up

CASES = [
    ("check", "facts.json", ["journal", "episodes", 0, "faults", 0, "window", "until"]),
    ("check", "facts.json", ["load", "end"]),
    ("check", "facts.json", ["began", "secs_since_epoch"]),
    ("report", "series.json", ["step_ns"]),
]


def exit_code(command):
    try:
        return subprocess.run([FAULTLINE, command, run.out], capture_output=True, timeout=30).returncode
    except subprocess.TimeoutExpired:
        return "no end in 30 s"


run = Run(PLAN.replace("20s", "10s"))
if not run.result().get("faults") or exit_code("check") not in (0, 5) or exit_code("report") != 0:
    not_set_up("the unchanged folder could not be checked")
wrong = []
for command, name, path in CASES:
    original = (run.out / name).read_text()
    parent = changed = json.loads(original)
    for step in path[:-1]:
        parent = parent[step]
    parent[path[-1]] = 2**63 - 1
    (run.out / name).write_text(json.dumps(changed))
    if (code := exit_code(command)) not in range(7):
        wrong.append(f"{command} with a huge {path[-1]}: {code}")
    (run.out / name).write_text(original)
finish(not wrong, "; ".join(wrong) or "each folder was refused or judged")
