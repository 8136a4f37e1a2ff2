"""The blocking twin of examples/adapters/refstore_asyncio.py."""

import socket

from faultline_adapter import Unknown, serve


class Client:
    def __init__(self, host: str, port: int, timeout: float) -> None:
        self.socket = socket.create_connection((host, port), timeout)
        self.replies = self.socket.makefile("rb")

    def ready(self) -> None:
        self.call("READY")

    def read(self, key: str) -> dict:
        return {"value": self.call("GET", key)}

    def write(self, key: str, value: str) -> None:
        self.call("SET", key, value)

    def close(self) -> None:
        self.replies.close()
        self.socket.close()

    def call(self, *words: str) -> bytes | None:
        self.socket.sendall((f"*{len(words)}\r\n" + "".join([f"${len(it)}\r\n{it}\r\n" for it in words])).encode())
        line = self.replies.readline()
        if line.startswith(b"-"):
            raise Unknown(line)
        return None if line.startswith((b"+", b"$-1")) else self.replies.read(int(line[1:]) + 2)[:-2]


serve(Client)
