#!/usr/bin/env python3
"""`choose({ value, nil })` has only one outcome, so a cache that may forget its value is blamed when it does.

The control has the same list in the other order. Refusing the model is right too."""

import json
import subprocess
from pathlib import Path

from toy import FAULTLINE, SCRATCH, finish, not_set_up

MODEL = """return { initial = nil, operations = {
  set = { step = function(value, args) return args.value, true end },
  get = { read = function(value) if value == nil then return nil end return choose(%s) end } } }"""


def check_with(options):
    lines = [
        {"faultline": 1, "model": {"name": "own", "file": "model.lua", "source": MODEL % options}},
        {
            "worker": 0,
            "seq": 0,
            "key": "k0",
            "f": "set",
            "args": {"value": 7},
            "start": 1,
            "end": 2,
            "outcome": "ok",
            "reply": True,
        },
        {"worker": 0, "seq": 1, "key": "k0", "f": "get", "start": 5, "end": 6, "outcome": "ok", "reply": None},
        {"issued": {"0": 2}},
    ]
    path = Path(SCRATCH.name) / "history.jsonl"
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return subprocess.run([FAULTLINE, "check", path], capture_output=True, timeout=30).returncode


control, case = check_with("{ nil, value }"), check_with("{ value, nil }")
if control not in (0, 2):
    not_set_up(f"the control exits with {control}")
finish(case in (0, 2), f"choose({{ value, nil }}) gives exit {case}, and the other order {control}")
