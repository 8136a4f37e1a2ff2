#!/usr/bin/env python3
"""`check` keeps to `--memory`, at about 150 bytes an operation of one key (Q156), and a key over `--key-memory` is unknown (Q59).

A Porcupine key-value file of under 3 MB, with 20,000 appends to one key and one get, takes gigabytes, since each append
becomes a `cas` with two copies of the whole string. The control spreads the same appends over 200 keys.
"""

import subprocess
import time
from pathlib import Path

from rig import FAULTLINE, SCRATCH, finish, not_set_up

APPENDS, CAP_MIB = 20_000, 1500


def check(keys):
    """Returns the exit code, or None if the check had to be killed at the cap."""
    entry = '{:process 0, :type :%s, :f :%s, :key "%d", :value %s}\n'
    history = Path(SCRATCH.name) / "history.edn"
    with history.open("w") as file:
        for key in range(keys):
            texts = [f"x 0 {number} y" for number in range(APPENDS // keys)]
            file.writelines(entry % (kind, "append", key, f'"{text}"') for text in texts for kind in ("invoke", "ok"))
            file.write(
                entry % ("invoke", "get", key, "nil") + entry % ("ok", "get", key, '"{}"'.format("".join(texts)))
            )
    command = [FAULTLINE, "check", history, "--model=kv", "--memory=256MiB", "--key-memory=128MiB", "--jobs=2"]
    child = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    while child.poll() is None:
        if int(Path(f"/proc/{child.pid}/statm").read_text().split()[1]) // 256 > CAP_MIB:
            child.kill()
            child.wait()
            return None
        time.sleep(0.01)
    return child.returncode


if (control := check(200)) != 0:
    not_set_up(f"the control ended with {control}")
code = check(1)
finish(
    code in (0, 3),
    f"the check used over {CAP_MIB} MiB with --memory=256MiB" if code is None else f"the check ended with {code}",
)
