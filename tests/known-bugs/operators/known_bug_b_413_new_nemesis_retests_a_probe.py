#!/usr/bin/env python3
"""A new nemesis forgets that an action's probe failed beforehand. It tests that again after the action has run, and the run is `invalid`.

The probe looks for the action's lasting effect. The control loses no nemesis.
"""

import os
import signal

from rig import Run, finish, not_set_up, outcome, toy

ACTION = """ready.heal = "3s"
actions.snapshot.run = ["python3", "-c", '''
import socket
store = socket.create_connection(("{{ node.address }}", 6379), 1)
store.sendall(b"*3\\r\\n$3\\r\\nSET\\r\\n$4\\r\\nsnap\\r\\n$3\\r\\nyes\\r\\n")
store.recv(99)''']
actions.snapshot.probe = ["python3", "-c", '''
import socket
store = socket.create_connection(("{{ node.address }}", 6379), 1)
store.sendall(b"*2\\r\\n$3\\r\\nGET\\r\\n$4\\r\\nsnap\\r\\n")
assert b"yes" in store.recv(99)''']
"""


def run(kills):
    run = Run(
        toy(store=ACTION, workload='duration = "10s"\nrate = 100\nworkers = 10', rest='[faults]\nkinds = ["action"]')
    )
    run.wait_into_load(5)
    for pid in run.roles(*kills):
        os.kill(pid, signal.SIGKILL)
    return outcome(run.result())


if (got := run([]))[0] != "pass":
    not_set_up(f"the control gave {got}")
got = run(["nemesis"])
finish(got[0] == "pass", f"a run that lost its nemesis gave {got}")
