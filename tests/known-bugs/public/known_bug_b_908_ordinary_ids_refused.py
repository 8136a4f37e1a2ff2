#!/usr/bin/env python3
"""A unique-ids history must be read if its ids are unsigned 64-bit or 128-bit numbers.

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


def ids(*given):
    return edn(*((process, "generate", "nil", "ok", each) for process, each in enumerate(given)))


control(ids(5, 6, 7), 0)
control(ids(5, 6, 5), 1)
legal = ids("17000000000000000001N", 6, "17000000000000000002N")
illegal = ids("17000000000000000001N", 6, "17000000000000000001N")
codes = [check(history)[0] for history in (legal, illegal)]
if codes == [0, 1]:
    finish(0, "both histories get their verdicts")
finish(1, f"a legal and an illegal history exited with {codes}, not [0, 1]")
