"""The calls of the group models, from the reference store's commands, as docs/models/ would have them recorded."""

from collections.abc import Iterator
from typing import Any

Op = dict[str, Any]
COMMANDS = {"GROUPOF", "SEND", "TRANSACT", "POLL", "CONSUME", "COMMIT", "COMMITTED"}
COMMANDS |= {"UPDATE", "WATCH", "NEXT", "COMPACT", "NAMES", "LOCK", "TXN"}
#: What a driver records of a call and does not send.
UNSENT = ("session", "final", "replica")
STEPS = {"GET": "read", "RANGE": "range", "APPEND": "append", "CAS": "cas", "CASNIL": "cas"}


def value(payload: str | None) -> int | None:
    return None if payload is None else int(payload[:13], 16)


def pairs(words: list[str], second=int) -> list[list]:
    return [[int(first), second(other)] for first, other in zip(words[::2], words[1::2])]


def messages(reply: list) -> list[list]:
    return [[offset, value(payload)] for offset, payload in reply]


def key_number(name: str) -> int:
    return int(name.partition("/")[2])


def commit(words: list[str]) -> dict:
    return {"group": int(words[0]), "offsets": pairs(words[1:])}


def steps(words: list[str]) -> Iterator[dict]:
    rest = iter(words)
    for verb in rest:
        fields = {"from": int(next(rest)), "to": int(next(rest))} if verb == "RANGE" else {"key": int(next(rest))}
        if verb == "CAS":
            fields["expect"] = value(next(rest))
        if verb not in ("GET", "RANGE"):
            fields["value"] = value(next(rest))
        yield {STEPS[verb]: fields}


def step_result(step: dict, rows: list, refused: bool) -> Any:
    entries = [[row, list(map(value, payloads))] for row, payloads in rows]
    if "range" in step:
        return {"entries": entries}
    return {"list": entries[0][1] if entries else []} if refused or "read" in step else "written"


class Connection:
    """Follows one connection's watch and consumers, since a poll is recorded with a position that it does not send."""

    def __init__(self) -> None:
        self.watched, self.watch = "", {}
        #: By topic, consumer group and partition.
        self.positions: dict[tuple[str, int, int], int] = {}

    def call(self, command: str, words: list[str]) -> Op:
        key, *words = [self.watched, *words] if command == "NEXT" else words
        match command, words:
            case "GROUPOF", _:
                f, args = "open", {}
            case "SEND", _:
                f, args = "send", {"messages": pairs(words, value)}
            case "TRANSACT", [ending, count, *rest]:
                sent, offsets = rest[: 2 * int(count)], rest[2 * int(count) :]
                transaction = {"abort": ending == "ABORT", "commit": offsets and commit(offsets)}
                f, args = "send", {"messages": pairs(sent, value), "transaction": transaction}
            case "POLL", [partition, first]:
                f, args = "poll", {"partition": int(partition), "from": int(first)}
            case (("CONSUME" | "COMMITTED"), [group]):
                f, args = command.lower(), {"group": int(group)}
            case "COMMIT", _:
                f, args = "commit", commit(words)
            case "UPDATE", _:
                puts, deletes = ([i + 1 for i, word in enumerate(words) if word == verb] for verb in ("PUT", "DEL"))
                args = {
                    "puts": [key_number(words[i]) for i in puts],
                    "deletes": [key_number(words[i]) for i in deletes],
                }
                written = {value(words[i + 1]) for i in puts}
                f, args = "update", args | {"value": written.pop() if len(written) == 1 else sorted(written)}
            case "WATCH", [first, end, revision]:
                f, args = "watch", {"keys": [key_number(first), key_number(end)], "from": int(revision) or None}
            case "NEXT", _:
                f, args = "poll", self.watch | {"ask_progress": bool(words)}
            case "COMPACT", [revision]:
                f, args = "compact", {"revision": int(revision)}
            case "NAMES", [first, end]:
                f, args = "read", {"keys": [key_number(first), key_number(end)]}
            case "LOCK", [verb, *number]:
                f, args = verb.lower(), {} if verb in ("ACQUIRE", "READ") else {"token": int(number[0])}
            case "TXN", _:
                f, args = "txn", {"steps": list(steps(words))}
        return {"f": f, "key": key, "args": args}

    def reply(self, command: str, op: Op, reply: Any) -> Any:
        args = op["args"]
        match command, op["f"]:
            case _, "open":
                return "opened"
            case _, "send":
                return {"sent": {"offsets": [] if args.get("transaction", {}).get("abort") else reply}}
            case "POLL", _:
                return {"polled": {"messages": messages(reply)}}
            case _, "consume":
                return {"consumed": self.consumed((op["key"], args["group"]), *reply)}
            case _, "committed":
                return {"committed": {"offsets": reply}}
            case _, "commit" | "compact":
                return "done"
            case _, "watch":
                self.watched = op["key"]
                self.watch = {"keys": args["keys"], "from": args["from"] or reply + 1, "from_now": not args["from"]}
                return {"revision": reply}
            case _, "update":
                return {"revision": reply}
            case "NEXT", _:
                return {"batch": self.delivered(*reply)}
            case "NAMES", _:
                return {"entries": [[key_number(name), value(payload)] for name, payload in reply]}
            case _, "acquire":
                return "busy" if reply is None else {"granted": {"token": reply}}
            case _, "read":
                return {"resource": reply}
            case "LOCK", _:
                return "done" if reply else "not-held"
        refused = bool(reply[0])
        return {"refused": refused, "results": [step_result(*it, refused) for it in zip(args["steps"], reply[1])]}

    def consumed(self, member: tuple[str, int], assigned: list[int], fetched: list) -> dict:
        for partition in assigned:
            self.positions.pop((*member, partition), None)
        batches = []
        for partition, found in filter(lambda batch: batch[1], fetched):
            first = self.positions.get((*member, partition))
            batches.append({"partition": partition, "from": first, "messages": messages(found)})
            self.positions[*member, partition] = found[-1][0] + 1
        return {"assigned": assigned, "batches": batches}

    def delivered(self, kind: str, body: Any) -> dict:
        if kind == "+COMPACTED":
            return {"compacted": body}
        covered = [body] if kind == "+PROGRESS" else [revision for revision, *_ in body]
        if covered:
            self.watch |= {"from": max(self.watch["from"], max(covered) + 1), "from_now": False}
        if kind == "+PROGRESS":
            return {"progress": body}
        return {"events": [{"revision": at, "key": key_number(name), "value": value(it)} for at, name, it in body]}


def weak(op: Op, is_list: bool) -> Op:
    """A register's or a list's operation, as a call of `weak-reads`."""
    if op["f"] != "read":
        args = {"expect": op.pop("expect", None), "value": op.pop("value")}
        refusal = {"found": op.pop("found")} if "found" in op else "refused"
        reply = "written" if op.pop("swapped", True) else refusal
    else:
        op["f"], args, reply = (
            "read-list" if is_list else "read",
            {},
            {"list" if is_list else "value": op.pop("value", None)},
        )
    return op | {"args": args} | ({"reply": reply} if op["outcome"] == "ok" else {})


def plain(it: Any) -> Any:
    """Without the fields that have their defaults."""
    if isinstance(it, dict):
        return {name: plain(field) for name, field in it.items() if field is not False and field not in (None, [])}
    return list(map(plain, it)) if isinstance(it, list) else it


def comparable(op: Op) -> Op:
    """An operation of the record or of the capture, in the one form that both have. A unique `value` names it."""
    args = plain(op.get("args") or {})
    op = op | {field: args.pop(field) for field in UNSENT if field in args} | {"args": args}
    if op["f"] == "open":  # The store is asked only which nodes hold the topic.
        op |= {"args": {}, "reply": "opened"}
    if op["f"] == "update" and "puts" not in args:  # Nor is it sent a value that is put nowhere.
        args.pop("value", None)
    op["reply"] = plain(op["reply"]) if op["outcome"] == "ok" else None
    names = [f"{op['key']} {token}" for token in fields(op["reply"], "token")] or written(op)
    return op | {"value": names[0]} if names else op


def fields(it: Any, name: str) -> list:
    """Every field of that name, at any depth."""
    if isinstance(it, dict):
        return [it[name]] if name in it else fields(list(it.values()), name)
    return [field for item in it for field in fields(item, name)] if isinstance(it, list) else []


def written(op: Op) -> list[int]:
    return fields(op["args"], "value") + [sent for _, sent in op["args"].get("messages", [])]


def seen(op: Op) -> list[int]:
    # An entry has a list in a transaction, and one value in a watch's read.
    rows = [row for entries in fields(op["reply"], "entries") for _, row in entries]
    lists = fields(op["reply"], "list") + [row if isinstance(row, list) else [row] for row in rows]
    fetched = [message for batch in fields(op["reply"], "messages") for _, message in batch]
    # A weak `cas` shows the value that it replaced, or the one that made the store refuse it.
    compared = fields(op["args"], "expect") if op["reply"] == "written" else fields(op["reply"], "found")
    return fields(op["reply"], "value") + compared + fetched + [item for items in lists for item in items]
