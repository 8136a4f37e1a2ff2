"""Cassandra as registers. It speaks version 4 of the native protocol itself, so that the chosen node coordinates.

With the argument `paxos` every operation is a lightweight transaction. With `one` they are plain, and ask one replica.
"""

import io
import socket
import struct
import sys

from faultline_adapter import Unknown, serve

ERROR, STARTUP, QUERY = 0, 1, 7
ONE, QUORUM, ALL, SERIAL = 1, 4, 5, 8
HAS_WARNINGS, ROWS = 8, 2
HEADER = struct.Struct(">BBhBi")


class Body(io.BytesIO):
    """A reply's body, read in the protocol's types."""

    def integer(self, size: int) -> int:
        return int.from_bytes(self.read(size), "big", signed=True)

    def string(self) -> bytes:
        return self.read(self.integer(2))

    def cell(self) -> bytes | None:
        size = self.integer(4)
        return None if size < 0 else self.read(size)


class Client:
    def __init__(self, host: str, port: int, timeout: float) -> None:
        self.uses_paxos = sys.argv[1] == "paxos"
        self.socket = socket.create_connection((host, port), timeout)
        self.replies = self.socket.makefile("rb")
        self.exchange(STARTUP, struct.pack(">HH11sH5s", 1, 11, b"CQL_VERSION", 5, b"3.0.0"))

    def close(self) -> None:
        self.replies.close()
        self.socket.close()

    def prepare(self, **workload: object) -> None:
        if len(self.query("SELECT peer FROM system.peers", ONE)) < 2:
            raise Unknown("a table that was created now would not reach every node")
        replication = "{'class': 'SimpleStrategy', 'replication_factor': 3}"
        self.query(f"CREATE KEYSPACE IF NOT EXISTS test WITH replication = {replication}", ONE)
        self.query("CREATE TABLE IF NOT EXISTS test.registers (k text PRIMARY KEY, v text, unused text)", ONE)

    def ready(self) -> None:
        self.query("SELECT v FROM test.registers WHERE k = 'ready'", ALL)

    def read(self, key: str) -> dict:
        rows = self.query(f"SELECT v FROM test.registers WHERE k = '{key}'", SERIAL if self.uses_paxos else ONE)
        return {"value": rows[0][0] if rows else None}

    def write(self, key: str, value: str) -> None:
        update = f"UPDATE test.registers SET v = '{value}' WHERE k = '{key}'"
        if self.uses_paxos:
            self.query(f"{update} IF unused = null", QUORUM)
        else:
            self.query(update, ONE)

    def cas(self, key: str, expect: str | None, value: str) -> dict:
        expected = "null" if expect is None else f"'{expect}'"
        update = f"UPDATE test.registers SET v = '{value}' WHERE k = '{key}' IF v = {expected}"
        ((applied, *found),) = self.query(update, QUORUM)
        return {"swapped": True} if applied == b"\1" else {"swapped": False, "found": found[0] if found else None}

    def query(self, text: str, consistency: int) -> list[list[bytes | None]]:
        body = self.exchange(QUERY, struct.pack(f">i{len(text)}sHB", len(text), text.encode(), consistency, 0))
        if body.integer(4) != ROWS:
            return []
        _flags, columns, _keyspace, _table = body.integer(4), body.integer(4), body.string(), body.string()
        for _ in range(columns):
            _name, _type = body.string(), body.integer(2)
        return [[body.cell() for _ in range(columns)] for _ in range(body.integer(4))]

    def exchange(self, opcode: int, request: bytes) -> Body:
        self.socket.sendall(HEADER.pack(4, 0, 0, opcode, len(request)) + request)
        _version, flags, _stream, opcode, size = HEADER.unpack(self.receive(HEADER.size))
        body = Body(self.receive(size))
        for _ in range(body.integer(2) if flags & HAS_WARNINGS else 0):
            body.string()
        if opcode == ERROR:
            raise Unknown(f"error {body.integer(4):#06x}")
        return body

    def receive(self, size: int) -> bytes:
        data = self.replies.read(size)
        if len(data) < size:
            raise ConnectionError("the node closed the connection")
        return data


if __name__ == "__main__":
    serve(Client)
