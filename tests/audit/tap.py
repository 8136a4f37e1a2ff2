"""Captures the packets of every store node, inside the node's own network namespace.

The nodes' side is tapped, and not the drivers', because it outlives the machines that are being lost.
"""

import contextlib
import subprocess
import sys
import threading
from pathlib import Path

from processes import descendants

CAPTURE = Path(__file__).with_name("capture.py")
#: The plans' stores wait until this lists the capture's socket. A fault could take a file from their disks.
SIGNAL = "/proc/net/packet"


@contextlib.contextmanager
def tapping(ancestor, folder, machine):
    """Taps each node that appears under `ancestor`. When one ends, its digest appears in `folder/RUN`."""
    captures, stop = {}, threading.Event()

    def watch():
        while not stop.wait(0.2):
            for node in descendants(ancestor):
                if node.kind == "node" and node not in captures and node.is_init and is_waiting(node):
                    captures[node] = capture(node, folder, machine)

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield
    finally:
        stop.set()
        watcher.join()
        for process in captures.values():
            process.terminate()
        if any([process.wait() for process in captures.values()]):
            raise RuntimeError("a capture failed, and can't bear witness")


def is_waiting(node):
    return any(SIGNAL in word for process in descendants(node.pid) for word in process.words)


def capture(node, folder, machine):
    name = node.flag("--name")
    digest = folder / node.flag("--run") / f"{name}-{node.pid}.json.gz"
    digest.parent.mkdir(parents=True, exist_ok=True)
    enter = ["nsenter", f"--target={node.pid}", "--net"]
    command = [*enter, sys.executable, "-B", CAPTURE, str(node.pid), name, machine, digest]
    return subprocess.Popen(command)
