"""From one node's packets to what clients asked it and what it answered."""

import gzip
import json
import struct
from collections import defaultdict
from dataclasses import dataclass

#: What `capture.py` writes before each packet: seconds, nanoseconds and a length.
CAPTURED = struct.Struct("<qqI")
SYN = 0x02
#: One packet between nodes in this many is kept, to compare the nodes' clocks by.
SAMPLED = 16
FUNCTIONS = {"GET": "read", "SET": "write", "DEL": "delete", "CAS": "cas", "CASNIL": "cas"}
REFUSALS = ("NOTLEADER", "BUSY", "ERR")
#: Any two machines' clocks are taken to drift apart by less than this.
DRIFT = 100e-6


@dataclass
class Node:
    """Times are nanoseconds on the wall clock of the node's machine."""

    name: str
    machine: str
    #: Shaped like a history's operations. They start on arrival, and end when the reply leaves.
    requests: list
    #: By `n2` or `clients`: when any packet came from there, and when one went there.
    heard: dict
    sent: dict
    #: When the store sent bytes that it had not sent before.
    spoke: list
    #: By a name that both ends give a packet: when it was first seen here.
    samples: dict

    def save(self, folder):
        with gzip.open(folder / f"{self.name}.json.gz", "wt", compresslevel=1) as file:
            file.write(json.dumps(vars(self)))


def load(folder):
    nodes = [Node(**json.loads(gzip.decompress(path.read_bytes()))) for path in folder.rglob("n*.json.gz")]
    return {node.name: node for node in nodes}


def packets(path):
    data, at = path.read_bytes(), 0
    while at < len(data):
        seconds, nanos, kept = CAPTURED.unpack_from(data, at)
        ip, at = at + CAPTURED.size, at + CAPTURED.size + kept
        length, source, target = struct.unpack_from(">2xH8x4s4s", data, ip)
        ports, seq, ack, offset, flags = struct.unpack_from(">4sIIBB", data, ip + 20)
        body = ip + 20 + (offset >> 4) * 4
        yield (
            seconds * 10**9 + nanos,
            source,
            target,
            ports,
            seq,
            ack,
            flags,
            ip + length - body,
            data[body:at],
        )


def name_of(address):
    return f"n{address[3]}" if address[1] == 18 else "clients"


def digest(name, machine, path):
    node = Node(name, machine, [], defaultdict(list), defaultdict(list), [], {})
    connections, latest, said = [], {}, set()
    for time, source, target, ports, seq, ack, flags, size, payload in packets(path):
        # The bridge sends every node what is meant for a driver that has died.
        if name not in (name_of(source), name_of(target)):
            continue
        leaves = name_of(source) == name
        other = target if leaves else source
        (node.sent if leaves else node.heard)[name_of(other)].append(time)
        if leaves and size and (target, ports, seq + size) not in said:
            said.add((target, ports, seq + size))
            node.spoke.append(time)
        if name_of(other) != "clients":
            if size and hash((seq, ack)) % SAMPLED == 0:
                node.samples.setdefault(f"{name_of(source)} {name_of(target)} {seq} {ack} {size}", time)
            continue
        client = other, ports[2:] if leaves else ports[:2]
        if flags & SYN and not leaves and (client not in latest or latest[client].opened != seq):
            latest[client] = Connection(".".join(map(str, other)), seq)
            connections.append(latest[client])
        if size:
            assert size == len(payload), "a message was longer than what is captured of a packet"
            (latest[client].replies if leaves else latest[client].requests).setdefault(seq, (time, payload))
    node.requests = [request for connection in connections for request in connection.exchanges(name)]
    return node


class Connection:
    """Each side sends a message as one segment, and waits for the other's. Anything else fails to parse."""

    def __init__(self, client, opened):
        self.client, self.opened, self.requests, self.replies = client, opened, {}, {}

    def exchanges(self, node):
        replies = iter(self.replies.values())
        for start, request in self.requests.values():
            end, reply = next(replies, (None, b"-UNKNOWN\r\n"))
            command, *words = message(request)
            if command in FUNCTIONS:
                seen = {"client": self.client, "node": node, "start": start, "end": end}
                yield seen | call(command, *words) | answer(command, message(reply))


def message(segment):
    lines = iter(segment.decode("latin-1").split("\r\n")[:-1])

    def take():
        line = next(lines)
        if line[0] == "*":
            return [take() for _ in range(int(line[1:]))]
        if line[0] == "$":
            return None if line == "$-1" else next(lines)
        return int(line[1:]) if line[0] == ":" else line

    whole = take()
    assert next(lines, None) is None, f"two messages in one segment: {segment}"
    return whole


def value(payload):
    return None if payload is None else int(payload[:13], 16)


def call(command, key, *payloads):
    fields = {"f": FUNCTIONS[command], "key": key}
    if payloads:
        fields["value"] = value(payloads[-1])
    if fields["f"] == "cas":
        fields["expect"] = value(payloads[0]) if command == "CAS" else None
    return fields


def answer(command, reply):
    if isinstance(reply, str) and reply.startswith("-"):
        return {"outcome": "failed" if reply[1:].startswith(REFUSALS) else "unknown"}
    if command == "GET":
        return {"outcome": "ok", "value": value(reply)}
    if FUNCTIONS[command] == "cas":
        return {"outcome": "ok", "swapped": bool(reply[0])} | ({} if reply[0] else {"found": value(reply[1])})
    return {"outcome": "ok"}


def clock_difference(node, base):
    """How far `node`'s clock is ahead of `base`'s, and the error of that. No packet arrives before it leaves."""
    if node.machine == base.machine:
        return 0, 0
    shared = node.samples.keys() & base.samples.keys()
    ahead = {packet: node.samples[packet] - base.samples[packet] for packet in shared}
    least = max(by for packet, by in ahead.items() if packet.split()[0] == node.name)
    most = min(by for packet, by in ahead.items() if packet.split()[0] == base.name)
    return (least + most) // 2, abs(most - least) // 2 + int(DRIFT * (node.spoke[-1] - node.spoke[0]))
