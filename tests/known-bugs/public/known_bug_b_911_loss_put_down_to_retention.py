#!/usr/bin/env python3
"""A log that keeps messages for ever lost its first ones. The result must not also say that retention removed them.

Exits with 1 if the bug shows, 0 if the behaviour is right, and 2 if the case could not be set up.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path


def finish(code, why):
    print(("RIGHT", "BUG", "NOT SET UP")[code] + ": " + why)
    sys.exit(code)


def check(files):
    """Checks one file, or the folder of a report. Returns the exit code and the output."""
    with tempfile.TemporaryDirectory() as folder:
        for name, text in files.items():
            path = Path(folder, name)
            path.parent.mkdir(exist_ok=True)
            path.write_text(text, encoding="utf-8")
        try:
            command = [Path(os.environ["FAULTLINE_BIN"], "faultline"), "check", folder if "/" in name else path]
            done = subprocess.run(command, capture_output=True, encoding="utf-8", timeout=100)
        except (KeyError, OSError, subprocess.TimeoutExpired) as error:
            finish(2, f"could not run $FAULTLINE_BIN/faultline: {error!r}")
    output = (done.stdout + done.stderr).replace(folder, "")
    print(output)
    return done.returncode, " ".join(output.split())


def control(files, expected):
    code, _ = check(files)
    if code != expected:
        finish(2, f"a control exited with {code}, not {expected}")


def edn(*operations):
    """Each is a process, a function, the value asked, the completion's type, its value, and any further fields."""
    lines = []
    for process, f, asked, kind, told, *more in operations:
        for entry, value in (("invoke", asked), (kind, told)):
            fields = [f":process {process}", f":type :{entry}", f":f :{f}", f":value {value}", *more]
            lines.append("{" + ", ".join(fields) + "}\n")
    return {"history.edn": "".join(lines)}


sends = [(0, "send", f"[[:send 3 {value}]]", "ok", f"[[:send 3 [{at} {value}]]]") for at, value in enumerate((21, 22))]
before = [*sends, (1, "assign", "[3]", "ok", "[3]")]
control(edn(*before, (1, "poll", "[[:poll]]", "ok", "[[:poll {3 [[0 21] [1 22]]}]]")), 0)
code, output = check(edn(*before, (1, "poll", "[[:poll]]", "ok", "[[:poll {3 [[1 22]]}]]")))
if code != 1:
    finish(1, f"the loss is not a violation (exit {code})")
if "retention removed" in output:
    finish(1, "the result says that retention removed the lost messages, and this log has no retention")
finish(0, "the loss is a violation, and is not put down to retention")
