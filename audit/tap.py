"""Captures the packets of every store node, inside the node's own network namespace.

The nodes' side is tapped, and not the drivers', because it outlives the machines that are being lost.
"""

import re
import signal
import subprocess
from pathlib import Path

import wire
from processes import descendants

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
                self.captures[name] = self.capture(node.pid, self.folder / f"{name}.pcap")
                Path(f"/proc/{node.pid}/root{SIGNAL}").touch()

    @staticmethod
    def capture(pid, path):
        options = "-i any -y LINUX_SLL2 -Z root -s 640 -B 32768 --immediate-mode --time-stamp-precision=nano"
        command = ["nsenter", f"--target={pid}", "--net", "tcpdump", *options.split()]
        tcpdump = subprocess.Popen([*command, "-w", path, "tcp port 6379"], stderr=subprocess.PIPE, text=True)
        if not any("listening on" in line for line in tcpdump.stderr):
            raise RuntimeError("tcpdump did not start; run scripts/setup, as root")
        return tcpdump

    def close(self):
        """Leaves a digest of each node's packets in the folder."""
        for tcpdump in self.captures.values():
            tcpdump.send_signal(signal.SIGINT)
        for name, tcpdump in self.captures.items():
            if not re.search(r"^0 packets dropped by kernel", tcpdump.communicate()[1], re.MULTILINE):
                raise RuntimeError(f"the capture of {name} lost packets, so it can't bear witness")
            packets = self.folder / f"{name}.pcap"
            wire.digest(name, packets).save(self.folder)
            packets.unlink()
