"""Whether one key group's operations are legal, by those rules of docs/models/ that the audit's seeded bugs break.

What these call illegal is illegal. They leave out the rules on commits, retention, stale progress notices and a lock's resource.
"""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise

from groups import Op, fields, seen, written
from witness import earliest, latest

#: The default `ttl`, times the default `min_ttl_percent`.
LEASE_NS = 1_800_000_000


def oks(ops: list[Op], *functions: str) -> list[Op]:
    return [op for op in ops if op["outcome"] == "ok" and (op["f"] in functions or not functions)]


def precedes(one: Op, other: Op) -> bool:
    return latest(one) < earliest(other)


def is_void(op: Op) -> bool:
    return (
        op["outcome"] == "failed"
        or (op["f"] == "cas" and op["outcome"] == "ok" and op["reply"] != "written")
        or bool(fields([op["args"]], "abort") + fields(op["reply"], "refused"))
    )


def shows_a_void_write(ops: list[Op]) -> bool:
    void = {value for op in ops if is_void(op) for value in written(op)}
    return any(not void.isdisjoint(seen(op)) for op in ops)


def is_one_to_one(placed: set[tuple]) -> bool:
    return len(placed) == len({place for place, _ in placed}) == len({value for _, value in placed})


def is_legal_log(ops: list[Op]) -> bool:
    """Rules 3, 4, 5, 7 and 10."""
    fetches = [fetch for op in oks(ops) for fetch in fetches_of(op)]
    placed = {it for op in oks(ops) for it in placed_by(op)}
    places = sorted(place for place, _ in placed)

    def skips(fetch: dict) -> bool:
        first, end = fetch.get("from", fetch["messages"][0][0]), fetch["messages"][-1][0] + 1
        covered = bisect_left(places, (fetch["partition"], end)) - bisect_left(places, (fetch["partition"], first))
        return covered > len(fetch["messages"])

    unknown = [op for op in ops if op["outcome"] == "unknown" and "transaction" in op["args"] and not is_void(op)]
    sightings = Sightings(ops)
    is_torn = any(is_fractured(op, ops, sightings) for op in unknown)
    return is_one_to_one(placed) and not shows_a_void_write(ops) and not any(map(skips, fetches)) and not is_torn


def fetches_of(op: Op) -> list[dict]:
    """Those that returned messages."""
    fetches = [op["args"] | op["reply"]["polled"]] if op["f"] == "poll" else []
    fetches += op["reply"]["consumed"].get("batches", []) if op["f"] == "consume" else []
    return [fetch for fetch in fetches if "messages" in fetch]


def placed_by(op: Op) -> list[tuple]:
    """Each is a partition and an offset, and the value there."""
    if op["f"] == "send":
        offsets = op["reply"]["sent"].get("offsets", [])
        return [((partition, at), value) for (partition, value), at in zip(op["args"].get("messages", []), offsets)]
    return [((fetch["partition"], at), value) for fetch in fetches_of(op) for at, value in fetch["messages"]]


class Sightings:
    """What a topic's replies showed. A topic can have thousands of unknown transactions, and each asks for this."""

    def __init__(self, ops: list[Op]) -> None:
        #: The operations that saw each value.
        self.readers: dict[object, list[Op]] = defaultdict(list)
        #: For each partition: each offset with its value and the operation that showed it, and the offsets that fetches covered.
        self.placed: dict[int, list[tuple]] = defaultdict(list)
        self.fetched: dict[int, set[int]] = defaultdict(set)
        for op in oks(ops):
            for value in seen(op) if op["f"] != "committed" else []:
                self.readers[value].append(op)
            for (partition, at), value in placed_by(op):
                self.placed[partition].append((at, value, op))
            for it in fetches_of(op):
                self.fetched[it["partition"]].update(
                    range(it.get("from", it["messages"][0][0]), it["messages"][-1][0] + 1)
                )


def is_fractured(transaction: Op, ops: list[Op], sightings: Sightings) -> bool:
    """Whether an unknown transaction took effect, and one of its messages is nowhere that it could be."""

    def commits(op: Op) -> set[tuple]:
        commit = op["args"] if op["f"] == "commit" else op["args"].get("transaction", {}).get("commit", {})
        return {(commit["group"], *offset) for offset in commit.get("offsets", [])}

    def confirms(op: Op) -> bool:
        read = {(op["args"]["group"], *offset) for offset in op["reply"]["committed"].get("offsets", [])}
        others = [it for it in ops if it is not transaction and not is_void(it) and not precedes(op, it)]
        return bool((read & commits(transaction)).difference(*map(commits, others)))

    confirmations = [op for value in written(transaction) for op in sightings.readers[value]]
    if commits(transaction):
        confirmations += filter(confirms, oks(ops, "committed"))
    if not confirmations:
        return False
    confirmed = min(confirmations, key=latest)
    sent_later = {value for op in ops if precedes(confirmed, op) for value in written(op)}

    def is_missing(partition: int, value: int) -> bool:
        placed = sightings.placed[partition]
        first = max((at for at, _, op in placed if precedes(op, transaction)), default=0)
        last = min((at for at, it, _ in placed if it in sent_later and at >= first), default=None)
        if last is None or any(it == value and at <= last for at, it, _ in placed):
            return False
        return sightings.fetched[partition].issuperset(range(first, last + 1))

    return any(is_missing(*message) for message in transaction["args"].get("messages", []))


def is_legal_watch(ops: list[Op]) -> bool:
    """Rules 2, 6 and 8. An event is named by its key and its value."""
    updates, polls = [op for op in ops if op["f"] == "update"], oks(ops, "poll")

    def changes(update: Op) -> set[tuple]:
        args = update["args"]
        return {(key, args["value"]) for key in args.get("puts", [])} | {(key, None) for key in args.get("deletes", [])}

    def events(poll: Op) -> set[tuple]:
        return {(it["revision"], (it["key"], it.get("value"))) for it in poll["reply"]["batch"].get("events", [])}

    update_of = {change: i for i, update in enumerate(updates) for change in changes(update)}
    placed = {(op["reply"]["revision"], i) for i, op in enumerate(updates) if op["outcome"] == "ok"}
    placed |= {(at, update_of[change]) for poll in polls for at, change in events(poll) if change in update_of}
    due = [(at, change) for at, i in placed for change in changes(updates[i])]

    def misses(poll: Op) -> bool:
        args, got = poll["args"], events(poll)
        revisions = [at for at, _ in got]
        first = min([args["from"], *revisions]) if args.get("from_now") else args["from"]
        last = max(revisions + fields(poll["reply"], "progress"), default=0)
        keys = range(*args["keys"])
        return first <= last and any(first <= at <= last and it[0] in keys and (at, it) not in got for at, it in due)

    return is_one_to_one(placed) and not shows_a_void_write(ops) and not any(map(misses, polls))


def is_legal_lock(ops: list[Op]) -> bool:
    """Rules 1 to 5: each lease can end before its token is refused, and before a greater one is granted, used or read."""

    def token(op: Op) -> int | None:
        return next(iter(fields([op["args"], op["reply"]], "token") + fields(op["reply"], "resource")), None)

    def earliest_end(lease: int) -> float:
        its = [op for op in ops if token(op) == lease and op["f"] != "read" and op["reply"] != "not-held"]
        released = [earliest(op) for op in its if op["f"] == "release" and op["outcome"] != "failed"]
        expiry = max((earliest(op) + LEASE_NS for op in oks(its, "acquire", "renew")), default=-math.inf)
        return max([min([expiry, *released]), *map(earliest, oks(its))])

    named = [(token(op), op) for op in oks(ops) if token(op) is not None]
    ends = {lease: earliest_end(lease) for lease in dict(named)}
    grants = [lease for lease, op in named if op["f"] == "acquire"]
    return len(grants) == len(set(grants)) and all(
        end <= latest(op)
        for lease, end in ends.items()
        for other, op in named
        if lease < other or (lease == other and op["reply"] == "not-held")
    )


def is_legal_session(ops: list[Op]) -> bool:
    """Of a register: no value is swapped twice, no refusal finds what it expected, and neither a read nor a refusal
    shows a value older than what its session has written or read."""
    swaps = {op["value"]: op["args"].get("expect") for op in ops if op["f"] == "cas" and not is_void(op)}

    def older(value: int | None) -> Iterator[int | None]:
        while value in swaps:
            yield (value := swaps[value])
        if value is not None:
            yield None

    sessions = defaultdict(set)
    for op in sorted(oks(ops), key=lambda op: op.get("seq", op["start"])):
        past = sessions[op.get("connection") or (op["worker"], op.get("session"))]
        if op["f"] == "read" and op["reply"].get("value") in past:
            return False
        is_finding = op["f"] == "cas" and isinstance(op["reply"], dict)
        if is_finding and op["reply"].get("found") in {*past, op["args"].get("expect")}:
            return False
        if not is_void(op):
            past.update(older(op["value"] if op["f"] == "cas" else op["reply"].get("value")))
    expected = [swaps[op["value"]] for op in oks(ops, "cas") if not is_void(op)]
    return len(expected) == len(set(expected)) and not shows_a_void_write(ops)


def external_reads(op: Op) -> Iterator[tuple[int, list]]:
    """Each key that a transaction read before it wrote it, and the list there. A condition that held is a read."""
    own, is_refused = set(), is_void(op)
    results = op["reply"]["results"] if op["reply"] else [None] * len(op["args"]["steps"])
    for step, result in zip(op["args"]["steps"], results):
        [(verb, it)] = step.items()
        if verb == "range" and result is not None:
            rows = dict(result.get("entries", []))
            yield from ((key, rows.get(key, [])) for key in range(it["from"], it["to"]) if key not in own)
        elif verb == "cas" and not is_refused:
            yield it["key"], fields(it, "expect")
        elif isinstance(result, dict) and verb != "append" and it["key"] not in own:
            yield it["key"], result.get("list", [])
        if "value" in it:
            own.add(it["key"])


def is_strict_serializable(ops: list[Op]) -> bool:
    """No aborted read, and no cycle of `wr`, `ww`, `rw` and `realtime` dependencies."""
    shown = {value for op in ops for value in seen(op)} | {
        it for op in oks(ops) if not is_void(op) for it in fields(op["args"], "expect")
    }
    members = [op for op in ops if op["outcome"] == "ok" or not shown.isdisjoint(written(op))]
    writes, before = defaultdict(dict), defaultdict(set)
    for i, op in enumerate(members):
        for verb, it in (item for step in op["args"]["steps"] for item in step.items()):
            if "value" in it and not is_void(op):
                writes[it["key"]][it["value"]] = i, verb, fields(it, "expect")
    for i, op in enumerate(members):
        for key, values in external_reads(op):
            writers = [writes[key][value][0] for value in values if value in writes[key]]
            for one, other in pairwise([*writers, i]):
                before[other].add(one)
            for value, (j, verb, expected) in writes[key].items():
                if values == expected if verb == "cas" else value not in values:
                    before[j].update([i, *writers[-1:]])
    # Real time takes a chain of nodes, one for each end, in place of an edge for each pair.
    ends = sorted((latest(op), i) for i, op in enumerate(members))
    for at, (_, i) in enumerate(ends):
        before["end", at] |= {i, ("end", at - 1)}
        before[i].add(("end", bisect_left(ends, (earliest(members[i]),)) - 1))
    try:
        TopologicalSorter({node: others - {node} for node, others in before.items()}).prepare()
    except CycleError:
        return False
    return not shows_a_void_write(ops)


def revisions_are_legal(ops: list[Op]) -> bool:
    """The three rules of docs/models/revisions.md, for registers whose written values are unique."""

    def is_write(op: Op) -> bool:
        return op["f"] == "write" or op.get("swapped", False)

    def shows(op: Op) -> int | None:
        return op.get("found") if op.get("swapped") is False else op.get("value")

    for scope in ("key_revision", "store_revision"):
        revised = [op for op in oks(ops) if op.get(scope) is not None]
        ended, greatest = sorted(revised, key=latest, reverse=True), -1
        for op in sorted(revised, key=earliest):
            while ended and precedes(ended[-1], op):
                greatest = max(greatest, ended.pop()[scope])
            if op[scope] < greatest + is_write(op):
                return False
        states = {(op[scope], shows(op)) for op in revised}
        if len(states) > len(dict(states)):
            return False
        if scope == "key_revision" and not is_one_to_one({state for state in states if state[1] is not None}):
            return False
    return True


IS_LEGAL = {
    "log": is_legal_log,
    "watch": is_legal_watch,
    "lock": is_legal_lock,
    "weak-reads": is_legal_session,
    "transaction": is_strict_serializable,
}
