#!/usr/bin/env python3
"""Jepsen's older bank tests read a vector of balances, by account number. Such a history must get its verdict.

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


def bank(before, after):
    transfer = "{:from 0, :to 1, :amount 4}"
    return edn(
        (0, "read", "nil", "ok", before), (1, "transfer", transfer, "ok", transfer), (0, "read", "nil", "ok", after)
    )


control(bank("{0 20, 1 20, 2 20}", "{0 16, 1 24, 2 20}"), 0)
control(bank("{0 20, 1 20, 2 20}", "{0 16, 1 20, 2 20}"), 1)
legal, illegal = bank("[20 20 20]", "[16 24 20]"), bank("[20 20 20]", "[16 20 20]")
codes = [check(history)[0] for history in (legal, illegal)]
if codes == [0, 1]:
    finish(0, "both histories get their verdicts")
finish(1, f"a legal and an illegal history exited with {codes}, not [0, 1]")
