"""A simple client for the reference store, on the Python library: library_client.py MODE

At a value that is not ASCII, "raises" fails as a checksum or a base64 decoder would, and "hangs" never returns.
It does not look for the end of its connection, and so fails there with an IndexError.
"""

import socket
import sys
import threading

from faultline_adapter import serve


class Client:
    def __init__(self, host, port, timeout):
        self.stream = socket.create_connection((host, port), timeout).makefile("rwb")

    def ready(self):
        self.call("READY")

    def read(self, key):
        if self.call("GET", key) == b"-1":
            return {"value": None}
        value = self.stream.readline().split(b"\r\n")[-2]
        if not value.isascii():
            if sys.argv[1] == "hangs":
                threading.Event().wait()
            raise ValueError("a bad checksum")
        return {"value": value}

    def write(self, key, value):
        self.call("SET", key, value)

    def call(self, *words):
        self.stream.write((f"*{len(words)}\r\n" + "".join(f"${len(w)}\r\n{w}\r\n" for w in words)).encode())
        self.stream.flush()
        return self.stream.readline().split(b"\r\n")[-2][1:]


serve(Client)
