"""Captures the packets of every store node, inside the node's own network namespace.

The nodes' side is tapped, and not the drivers', because it outlives the machines that are being lost.
"""

import subprocess
import sys
from pathlib import Path

import wire
from processes import descendants

CAPTURE = Path(__file__).with_name("capture.py")
#: The plan's stores wait for this file.
SIGNAL = "/config/tapped"


def is_waiting(process):
    return any(SIGNAL in word for word in process.words)


class Tap:
    def __init__(self, ancestor, folder):
        self.ancestor, self.folder, self.captures = ancestor, folder, {}
        folder.mkdir(parents=True, exist_ok=True)

    def attach(self):
        """Taps the nodes that have appeared, and then lets their stores start."""
        for node in descendants(self.ancestor):
            name = node.flag("--name")
            if (
                node.kind == "node"
                and name not in self.captures
                and any(map(is_waiting, descendants(node.pid)))
            ):
                self.captures[name] = self.capture(node.pid, self.folder / f"{name}.packets")
                Path(f"/proc/{node.pid}/root{SIGNAL}").touch()

    @staticmethod
    def capture(pid, path):
        with open(path, "wb") as file:
            command = ["nsenter", f"--target={pid}", "--net", sys.executable, CAPTURE]
            capture = subprocess.Popen(command, stdout=file, stderr=subprocess.PIPE, text=True)
        if capture.stderr.readline() != "listening\n":
            raise RuntimeError("can't capture packets; the audit needs root")
        return capture

    def close(self):
        """Leaves a digest of each node's packets in the folder."""
        for capture in self.captures.values():
            capture.terminate()
        machine = Path("/proc/sys/kernel/random/boot_id").read_text()
        for name, capture in self.captures.items():
            if capture.wait() != 0:
                raise RuntimeError(f"the capture of {name} can't bear witness: {capture.stderr.read()}")
            packets = self.folder / f"{name}.packets"
            wire.digest(name, machine, packets).save(self.folder)
            packets.unlink()
