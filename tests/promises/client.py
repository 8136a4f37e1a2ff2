"""The audit's adapter for registers, on Faultline's Python library. It keeps the same true log as `adapter.py`.

Like many simple clients, it raises a ValueError both at a damaged value and at a closed connection.
"""

import json
import os
import socket
import threading
import time

import faultline_adapter

truth, truth_lock = socket.socket(socket.AF_UNIX), threading.Lock()
truth.connect("/etc/opt/truth")


def tell(**what):
    line = json.dumps(dict(what, t=time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)))
    with truth_lock:
        truth.sendall(line.encode() + b"\n")


class Client:
    def __init__(self, host, port, timeout):
        self.node, self.sock = f"{host}:{port}", socket.create_connection((host, port), timeout)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def call(self, f, **fields):
        request = dict(fields, f=f, node=self.node, uid=os.urandom(8).hex())
        tell(e="request", **request)
        self.sock.sendall(json.dumps(request).encode() + b"\n")
        line, _ = self.sock.recv(1 << 16).split(b"\n")
        reply = json.loads(line)
        tell(e="answer", uid=request["uid"], outcome=reply["outcome"], fields=reply["fields"])
        if reply["outcome"] == "failed":
            raise faultline_adapter.Failed(reply["fields"]["error"])
        if "<" in (reply["fields"].get("value") or ""):
            raise ValueError("a bad checksum")
        return reply["fields"]

    def ready(self):
        self.call("prepare", model="register")

    def read(self, **fields):
        return self.call("read", **fields)

    def write(self, **fields):
        return self.call("write", **fields)

    def delete(self, **fields):
        return self.call("delete", **fields)

    def cas(self, **fields):
        return self.call("cas", **fields)

    def close(self):
        self.sock.close()


faultline_adapter.serve(Client)
