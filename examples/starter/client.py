"""How to read and write the store. Replace these requests to the reference store with your own.

adapter.py makes a Client for each connection, and gives it one request at a time. Each method is
named for an operation, takes the request's fields and returns the answer's.
docs/reference/adapters.md lists them.

There are two rules, and `faultline conform` checks both:

1. Send each request once. If you use a client library, turn its retries and redirects off.
2. Raise Failed only if the request certainly had no effect. Raise Unknown for the store's other errors.
   An I/O error is unknown too. Any other exception may come from a damaged reply, and makes the run invalid.
"""

import socket

from adapter import Failed, Unknown


class Client:
    def __init__(self, host, port, timeout):
        """Connects to this one node. An exception here is a certain failure: nothing was sent."""
        self.stream = socket.create_connection((host, port), timeout).makefile("rwb")

    def ready(self):
        """Raises unless the node is fit to serve. Asked before the load, and after each fault."""
        self.call("READY")

    def leader(self, nodes):
        """Optional: lets a plan aim faults at the leader.

        Answers with one of `nodes`, which are "HOST:PORT", or None if this node knows of no leader.
        """
        number, _term, _members = self.call("GROUPS")[self.call("GROUPOF", "k0")]
        return {"leader": nodes[number - 1] if number else None}

    def read(self, key):
        return {"value": self.call("GET", key)}  # None if the key is absent

    def write(self, key, value):
        self.call("SET", key, value)

    def cas(self, key, expect, value):
        if expect is None:
            swapped, found = self.call("CASNIL", key, value)
        else:
            swapped, found = self.call("CAS", key, expect, value)
        return {"swapped": True} if swapped else {"swapped": False, "found": found}

    def call(self, *words):
        request = f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)
        self.stream.write(request.encode())
        self.stream.flush()
        return self.reply()

    def reply(self):
        line = self.stream.readline().decode()
        if not line.endswith("\r\n"):
            raise ConnectionError("the connection was closed")
        kind, rest = line[0], line[1:-2]
        if kind == "-":
            # The store's documentation promises that these three come before anything is done.
            certain = rest.startswith(("NOTLEADER", "BUSY", "ERR"))
            raise Failed(rest) if certain else Unknown(rest)
        if kind == "*":
            return [self.reply() for _ in range(int(rest))]
        if kind == "$":
            return None if rest == "-1" else self.text(int(rest))
        return int(rest) if kind == ":" else rest

    def text(self, size):
        """A reply that was cut short must not be taken for a value. Damaged bytes are passed on."""
        data = self.stream.read(size + 2)
        if len(data) < size + 2:
            raise ConnectionError("the connection was closed")
        return data[:size].decode("latin-1")
