"""Lines of a history file."""

from operations import hi, lo
from truth import MS

STEP = 10 * MS


def precedes(a, b):
    return hi(a) < lo(b)


def outcome(random):
    """What the client is told, and whether the operation takes effect. One failure in five is a lie."""
    told = random.choices(["ok", "unknown", "failed"], [16, 3, 1])[0]
    return told, random.random() < {"ok": 1, "unknown": 0.6, "failed": 0.2}[told]


def line(random, step, told, f, args, reply):
    """An operation that took effect at `step`. Times are whole milliseconds, so that some bounds meet exactly."""
    moment = (step + 10) * STEP
    op = dict(worker=random.randrange(2), f=f, outcome=told, start=moment - random.choice([0, 1, 5, 15]) * MS)
    op |= dict(skew_ns=random.choice([0, 0, 0, 2 * MS])) | ({"args": args} if args is not None else {})
    return op | dict(end=moment + random.choice([0, 1, 5, 15]) * MS, reply=reply) if told == "ok" else op


def misplace(random, ops):
    """Now and then, moves one operation to another time."""
    if random.random() < 0.3:
        op, by = random.choice(ops), random.randint(-4, 4) * STEP
        op.update({field: op[field] + by for field in ("start", "end") if field in op})
    return ops


def ok(ops, *functions):
    return [op for op in ops if op["outcome"] == "ok" and op["f"] in functions]
