"""docs/models/revisions.md."""

import itertools

import operations

from .lines import line, misplace, outcome, precedes

SETTINGS = ["register"]


def history(random, _settings):
    ops, value, key_revision, store_revision = [], None, 0, 0
    for step in range(random.randint(2, 6)):
        (told, applies), f = outcome(random), random.choice(["read", "read", "write", "cas", "delete"])
        fields = {"read": {"value": value}, "delete": {}}.get(f, {"value": random.choice([step, step, 0])})
        if f == "cas":
            fields["expect"] = random.choice([value, None])
            fields["swapped"] = fields["expect"] == value
            fields |= {"found": value} if not fields["swapped"] and random.random() < 0.5 else {}
        store_revision += random.randrange(2)
        if applies and f != "read" and fields.get("swapped", True):
            value, key_revision, store_revision = fields.get("value"), store_revision + 1, store_revision + 1
        for scope, revision in [("key_revision", key_revision), ("store_revision", store_revision)]:
            if random.random() < 0.8:
                fields[scope] = revision if random.random() < 0.9 else random.randint(0, store_revision + 1)
        if told != "ok":
            fields = {field: fields[field] for field in ("value", "expect") if field in fields and f != "read"}
        op = line(random, step, told, f, None, None)
        op.pop("reply", None)
        ops.append(op | fields)
    return misplace(random, ops)


def is_write(op):
    return op["f"] == "write" or op["f"] == "cas" and op.get("swapped", True)


def shown(op):
    """A list of the one value that the operation shows, or else an empty list."""
    if op["f"] == "cas" and not op["swapped"]:
        return [op["found"]] if "found" in op else []
    return [op.get("value")]


def is_legal(ops, _settings):
    offered = [op["value"] for op in ops if is_write(op) and op["outcome"] != "failed"]
    for scope in ("key_revision", "store_revision"):
        for a, b in itertools.permutations([op for op in ops if scope in op], 2):
            if precedes(a, b) and b[scope] < a[scope] + is_write(b):
                return False
            both_show = shown(a) and shown(b)
            if a[scope] == b[scope] and (is_write(a) and is_write(b) or both_show and shown(a) != shown(b)):
                return False
            is_same = both_show and shown(a) == shown(b) != [None] and offered.count(shown(a)[0]) <= 1
            if scope == "key_revision" and is_same and a[scope] != b[scope]:
                return False
    return operations.is_legal(ops)
