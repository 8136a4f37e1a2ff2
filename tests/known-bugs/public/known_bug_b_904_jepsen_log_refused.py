#!/usr/bin/env python3
"""The docs say that a Jepsen log is read. Every real one also has lines that are not operations.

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


LEGAL, ILLEGAL = 8, 3


def rows(last):
    writes = [f"0\t:{kind}\t:write\t{value}" for value in (3, 8) for kind in ("invoke", "ok")]
    return [*writes, "1\t:invoke\t:read\tnil", f"1\t:ok\t:read\t{last}"]


def log(operations):
    lines = ['[jepsen test runner] jepsen.core: Running test:\n {:concurrency 2,\n :name "sample"}']
    lines.append("[jepsen node n1] sample.db: starting the store")
    lines += [f"[jepsen worker {row[0]}] jepsen.util: {row}" for row in operations]
    lines.append("[jepsen node n1] sample.db: stopping the store")
    return "".join(f"2026-05-04 10:00:{second:02},000{{GMT}}\tINFO\t{line}\n" for second, line in enumerate(lines))


control({"history.txt": "".join(row + "\n" for row in rows(LEGAL))}, 0)
control({"history.txt": "".join(row + "\n" for row in rows(ILLEGAL))}, 1)
codes = [check({"jepsen.log": log(rows(last))})[0] for last in (LEGAL, ILLEGAL)]
if codes == [0, 1]:
    finish(0, "each log gets the verdict of its operations")
finish(1, f"a legal and an illegal log exited with {codes}, not [0, 1]")
