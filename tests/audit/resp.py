"""What a client and a store said to each other on one connection, in Redis's protocol."""

from bisect import bisect_right
from itertools import chain, repeat

import groups
from groups import value

FUNCTIONS = {
    "GET": "read",
    "SET": "write",
    "DEL": "delete",
    "CAS": "cas",
    "CASNIL": "cas",
    "EVAL": "cas",
    "RPUSH": "append",
    "LRANGE": "read",
    "ENQUEUE": "enqueue",
    "DEQUEUE": "dequeue",
    "RESERVE": "dequeue",
    "LPOP": "dequeue",
}
#: The reference store's, by tests/refstore/README.md, and those that Redis makes before it runs a command.
REFUSALS = (
    "-NOTLEADER",
    "-BUSY",
    "-ABORTED",
    "-ERR",
    "-READONLY",
    "-NOREPLICAS",
    "-LOADING",
    "-MASTERDOWN",
    "-MISCONF",
)
PREFIXES = ("REVISED", "STALE", "SESSION")
NO_REPLY = None, "-UNKNOWN"


class Stream:
    """One direction of a connection, from TCP segments that may repeat, overlap or come out of order."""

    def __init__(self, first):
        self.first, self.segments = first, {}

    def add(self, seq, time, payload):
        self.segments.setdefault(((seq - self.first) % 2**32, len(payload)), (time, payload))

    def messages(self):
        """Each whole message, with the time of its first byte."""
        data, starts, times = bytearray(), [], []
        # A long segment is retransmitted in shorter ones, which must not replace its time.
        for at, time, size, payload in sorted((at, time, size, it) for (at, size), (time, it) in self.segments.items()):
            if at <= len(data) < at + size:
                starts.append(len(data))
                times.append(time)
                data += payload[len(data) - at :]
        text, at = data.decode("latin-1"), 0
        while at < len(text):
            try:
                message, after = parse(text, at)
            except ValueError:
                return
            yield times[bisect_right(starts, at) - 1], message
            at = after


def parse(text, at):
    """The message at `at`, and where the next begins. Raises `ValueError` if it is cut short."""
    end = text.index("\r\n", at)
    kind, rest, at = text[at], text[at + 1 : end], end + 2
    if kind in "*$" and rest == "-1":
        return None, at
    if kind == "$":
        end = text.index("\r\n", at + int(rest))
        return text[at:end], end + 2
    if kind == "*":
        items = []
        for _ in range(int(rest)):
            item, at = parse(text, at)
            items.append(item)
        return items, at
    return int(rest) if kind == ":" else kind + rest, at


def exchanges(requests, replies):
    """Each command with its times and its reply. Replies come in the same order, or else each follows its tag."""
    sent, answers = list(requests.messages()), replies.messages()
    if sent and sent[0][1][:1] == ["TAGGED"]:
        by_tag = {tag: reply for (_, tag), reply in zip(answers, answers)}
        answers = [by_tag.get(int(words[1]), NO_REPLY) for _, words in sent]
        sent = [(start, words[2:]) for start, words in sent]
    for (start, words), (end, reply) in zip(sent, chain(answers, repeat(NO_REPLY))):
        yield start, end, words, reply


def operations(exchanged):
    """Shaped like a history's. They start on arrival, and end when the reply leaves."""
    ops, connection = [], groups.Connection()
    for start, end, (command, *words), reply in exchanged:
        op = {"start": start, "end": end, "outcome": outcome(reply)}
        is_ok, prefix = op["outcome"] == "ok", None
        if command in PREFIXES:
            prefix, (command, *words) = command, words
        if prefix == "REVISED" and is_ok:
            reply, op["key_revision"], op["store_revision"] = reply
        if command in FUNCTIONS:
            op |= call(command, words) | (answer(command, reply) if is_ok else {})
            is_weak = prefix in ("STALE", "SESSION")
            ops.append(groups.comparable(groups.weak(op, command == "LRANGE")) if is_weak else op)
        elif command in groups.COMMANDS:
            op |= connection.call(command, words)
            ops.append(groups.comparable(op | {"reply": is_ok and connection.reply(command, op, reply)}))
        elif command == "ACK":
            ops[-1]["acknowledged"] = True
    return ops


def outcome(reply):
    if isinstance(reply, str) and reply.startswith("-"):
        return "failed" if reply.startswith(REFUSALS) else "unknown"
    return "ok"


def call(command, words):
    match command, words:
        case ("CAS", [key, expect, new]) | ("EVAL", [_, _, key, expect, new]):
            fields = {"expect": value(expect or None), "value": value(new)}
        case "CASNIL", [key, new]:
            fields = {"expect": None, "value": value(new)}
        case _, [key, new]:
            fields = {"value": value(new)}
        case _, [key, *_]:
            fields = {}
    return {"f": FUNCTIONS[command], "key": key} | fields


def answer(command, reply):
    match command, reply:
        case "LRANGE", items:
            fields = {"value": list(map(value, items))}
        case ("RESERVE", [_, seen]) | (("GET" | "DEQUEUE" | "RESERVE" | "LPOP"), seen):
            fields = {"value": value(seen)}
        case (("CAS" | "CASNIL"), [1, _]) | ("EVAL", 1):
            fields = {"swapped": True}
        case (("CAS" | "CASNIL"), [0, found]) | ("EVAL", found):
            fields = {"swapped": False, "found": value(found)}
        case _:
            fields = {}
    return fields


def memberships(exchanged):
    """When a group was told to change its members, its key, and the node to leave out, or 0."""
    told = ((start, words, reply) for start, _, words, reply in exchanged if words[0] == "SETMEMBERSHIP")
    return [(start, words[1], int(words[3])) for start, words, reply in told if outcome(reply) != "failed"]


def clock_readings(exchanged):
    """When Redis was asked the time, when it answered, and what it said."""
    told = ((start, end, reply) for start, end, words, reply in exchanged if words == ["TIME"])
    return [(start, end, int(it[0]) * 10**9 + int(it[1]) * 1000) for start, end, it in told if isinstance(it, list)]
