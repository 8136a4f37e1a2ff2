"""Valkey Cluster as registers, with an action that moves a slot.

A request goes first to the node that Faultline chose, and follows redirections from there. So it meets every node's
view of the slots, where a cluster client would keep one map. A redirected request has had no effect.
"""

import random
from typing import Any

import redis  # ty: ignore[import-not-found]
from faultline_adapter import Failed, Unknown, serve

MAX_REDIRECTIONS = 4
# The load is skewed, so these keys' slots are the ones worth moving.
BUSY_KEYS = 4
# After 4.3, redis-py gives each of these errors a class, and cuts the code off its text.
CODES = {"MovedError": "MOVED", "AskError": "ASK", "TryAgainError": "TRYAGAIN", "ClusterDownError": "CLUSTERDOWN"}
SWAP = """local found = redis.call('GET', KEYS[1])
if (found or '') ~= ARGV[1] then return {0, found} end
redis.call('SET', KEYS[1], ARGV[2])
return {1, found}"""


class Client:
    unknown_errors = (redis.ConnectionError, redis.TimeoutError, redis.ResponseError)

    def __init__(self, host: str, port: int, timeout: float) -> None:
        self.node, self.timeout = f"{host}:{port}", timeout
        self.connections: dict[str, Any] = {}
        self.connection(self.node)

    def close(self) -> None:
        for connection in self.connections.values():
            connection.disconnect()

    def ready(self) -> None:
        if b"cluster_state:ok" not in self.ask(self.node, "CLUSTER", "INFO"):
            raise Unknown("the cluster is down")
        if b"master_link_status:down" in self.ask(self.node, "INFO", "replication"):
            raise Unknown("the replica has no link to its primary")

    def leader(self, nodes: list[str]) -> dict:
        return {"leader": self.owner(self.node, self.ask(self.node, "CLUSTER", "KEYSLOT", "k0"))}

    def read(self, key: str) -> dict:
        return {"value": self.route("GET", key)}

    def write(self, key: str, value: str) -> None:
        self.route("SET", key, value)

    def delete(self, key: str) -> None:
        self.route("DEL", key)

    def cas(self, key: str, expect: str | None, value: str) -> dict:
        swapped, found = self.route("EVAL", SWAP, 1, key, expect or "", value)
        return {"swapped": True} if swapped else {"swapped": False, "found": found}

    @staticmethod
    def action(name: str, node: str, nodes: list[str], timeout: float) -> dict:
        """Begins an atomic move of a busy key's slot to another primary."""
        client = Client.of(node, timeout)
        slot = client.ask(node, "CLUSTER", "KEYSLOT", f"k{random.randrange(BUSY_KEYS)}")
        source = client.owner(node, slot)
        target = random.choice(sorted({primary for _, primary in client.slots(node)} - {source}))
        target_id = client.ask(target, "CLUSTER", "MYID")
        client.ask(source, "CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", slot, slot, "NODE", target_id)
        return {"output": f"{slot} {target}"}

    @staticmethod
    def probe(name: str, node: str, nodes: list[str], output: str, timeout: float) -> dict:
        slot, _, target = output.partition(" ")
        if not target or Client.of(target, timeout).owner(target, int(slot)) != target:
            raise Failed("the slot has not moved")
        return {"output": f"{target} owns slot {slot}"}

    @staticmethod
    def of(node: str, timeout: float) -> "Client":
        host, port = node.rsplit(":", 1)
        return Client(host, int(port), timeout)

    def slots(self, node: str) -> list[tuple[range, str]]:
        """Each range of slots with its primary, as `node` sees them."""
        table = self.ask(node, "CLUSTER", "SLOTS")
        return [(range(first, last + 1), f"{host.decode()}:{port}") for first, last, (host, port, *_), *_ in table]

    def owner(self, node: str, slot: int) -> str:
        for slots, primary in self.slots(node):
            if slot in slots:
                return primary
        raise Failed("the slot has no owner")

    def route(self, *command: str | int) -> Any:
        node = self.node
        for _ in range(MAX_REDIRECTIONS):
            try:
                return self.ask(node, *command)
            except redis.ResponseError as error:
                words = str(error).split()
                code = CODES.get(type(error).__name__) or words[0]
                if code in ("CLUSTERDOWN", "TRYAGAIN"):
                    raise Failed(code) from error
                if code not in ("MOVED", "ASK"):
                    raise
            node = words[-1]
            if code == "ASK":
                self.ask(node, "ASKING")
        raise Failed("too many redirections")

    def ask(self, node: str, *command: str | int) -> Any:
        connection = self.connection(node)
        connection.send_command(*command)
        return connection.read_response()

    def connection(self, node: str) -> Any:
        if node not in self.connections:
            host, port = node.rsplit(":", 1)
            connection = redis.Connection(host, int(port), socket_timeout=self.timeout)
            try:
                connection.connect()
            except (redis.ConnectionError, redis.TimeoutError) as error:
                raise Failed(f"connecting: {type(error).__name__}") from error
            self.connections[node] = connection
        return self.connections[node]


if __name__ == "__main__":
    serve(Client)
