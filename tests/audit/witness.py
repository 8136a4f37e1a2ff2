"""The definition of a witness, by brute force. It is for registers whose written values are unique."""

import math

from groups import seen, written

NOTHING = object()


def earliest(op):
    return op["start"] - op["skew_ns"]


def latest(op):
    return op["end"] + op["skew_ns"] if op["outcome"] == "ok" else math.inf


def needs(op):
    """What the register must hold for the operation to happen as it did."""
    if op["f"] == "read":
        return op["value"] if op["outcome"] == "ok" else NOTHING
    if op["f"] == "cas":
        return op["found"] if op.get("swapped") is False else op["expect"]
    return NOTHING


def writes(op):
    return NOTHING if op["f"] == "read" or op.get("swapped") is False else op.get("value")


def is_legal(ops, helpers=(), held=None, now=-math.inf):
    """Whether some order of `ops` is legal, if any of `helpers` may write just before it is needed."""
    if all(op["outcome"] != "ok" for op in ops):
        return True
    for op in ops:
        if op["outcome"] == "failed":
            continue
        ways = [None] if needs(op) in (NOTHING, held) else [one for one in helpers if writes(one) == needs(op)]
        for helper in ways:
            helped = max(now, earliest(helper)) if helper else now
            then = max(helped, earliest(op))
            if then > latest(op) or helper and helped > latest(helper):
                continue
            after = next(value for value in (writes(op), needs(op), held) if value is not NOTHING)
            if is_legal(without(ops, op), without(helpers, helper), after, then):
                return True
    return False


def without(ops, one):
    return [op for op in ops if op is not one]


def name(op):
    return op["worker"], op["seq"]


def is_proof(witness, history):
    """Illegal and closed."""
    shown, needed = set(map(name, witness)), set(map(needs, witness)) - {NOTHING}
    left_out = [op for op in history if name(op) not in shown and writes(op) in needed]
    observed = {needs(op) for op in witness if op["outcome"] == "ok"} - {None}
    lacks_a_write = any(writes(op) in observed for op in left_out)
    return not lacks_a_write and not is_legal(witness, [op for op in left_out if op["outcome"] != "failed"])


def is_copy(shown, original):
    if original and original["f"] == "cas" and shown["f"] == "write" and original.get("swapped", True):
        original = {field: it for field, it in original.items() if field not in ("expect", "swapped")}
        original["f"] = "write"
    return shown == original


def flaw(witness, history, is_proof):
    """What keeps it from being a witness for this key's history, if anything."""
    originals = {name(op): op for op in history}
    if not all(is_copy(op, originals.get(name(op))) for op in witness):
        return "is not a copy of the history"
    if not is_proof(witness, history):
        return "is legal, or not closed"
    if any(is_proof(without(witness, op), history) for op in witness):
        return "is not minimal"
    return None


def group_flaw(witness, history, is_legal):
    """The same for a key group, whose witnesses need not be minimal. No release that was left out may excuse a lock's."""
    shown = set(map(name, witness))
    if not all(op in history for op in witness):
        return "is not a copy of the history"
    releases = [op for op in history if op["f"] == "release" and name(op) not in shown]
    excuses = [op | {"outcome": "unknown"} for op in releases if op["outcome"] == "unknown" or op["reply"] == "done"]
    # That a transaction's message is nowhere must hold of the whole history.
    sent = {value for op in witness if op["outcome"] == "unknown" and op["f"] == "send" for value in written(op)}
    sightings = [op for op in history if name(op) not in shown and not sent.isdisjoint(seen(op))]
    is_excused = is_legal(witness + excuses) or sightings and is_legal(witness + sightings)
    return "is legal, or not closed" if is_excused else None
