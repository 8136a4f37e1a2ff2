#!/usr/bin/env python3
"""If a consumer skips a message, and every message was polled by somebody, none may be reported as lost.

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


def history(key, count, *polls):
    """Sends `count` messages. Each poll is a consumer, and the offsets that it was given."""
    sends = [
        (0, "send", f"[[:send {key} {50 + at}]]", "ok", f"[[:send {key} [{at} {50 + at}]]]") for at in range(count)
    ]
    operations = sends + [(consumer, "assign", f"[{key}]", "ok", f"[{key}]") for consumer in dict(polls)]
    for consumer, offsets in polls:
        messages = " ".join(f"[{at} {50 + at}]" for at in offsets)
        operations.append((consumer, "poll", "[[:poll]]", "ok", f"[[:poll {{{key} [{messages}]}}]]"))
    return edn(*operations)


control(history(5, 4, (1, [0, 1]), (1, [2, 3]), (2, [0]), (2, [1, 2, 3])), 0)
# Consumer 1 skips offset 2. Consumer 2 then gets it, in a poll that skips offset 1.
code, output = check(history(5, 4, (1, [0, 1]), (1, [3]), (2, [0]), (2, [2, 3]), (3, [0, 1])))
if code != 1:
    finish(1, f"the skip is not a violation (exit {code})")
if "lost-write" in output or "lost an acknowledged write" in output:
    finish(1, "the result reports a lost write, although every message was polled")
finish(0, "the skip is a violation, and no message is called lost")
