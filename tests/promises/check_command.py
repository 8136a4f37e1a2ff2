"""A plan's check command, or with an argument its backup or restore. `truth.py` logs each run, and gives it its exit code."""

import json
import socket
import sys
import time

truth = socket.socket(socket.AF_UNIX)
truth.connect("/etc/opt/truth")
truth.sendall(json.dumps({"e": [*sys.argv, "check"][1]}).encode() + b"\n")
code = json.loads(truth.makefile().readline())["code"]
time.sleep(0.2)  # So that a disruption can come before the exit.
print("the replicas differ" if code else "the replicas agree")
sys.exit(code)
