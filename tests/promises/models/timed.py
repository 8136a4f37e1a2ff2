"""docs/models/eventual.md and ttl.md, rule by rule."""

import itertools
from random import Random

from operations import NEVER, hi, lo
from truth import MS

from .lines import line, misplace, ok, outcome, precedes

TTL = {"name": "ttl", "ttl": "30ms", "max_lateness": "5ms"}
SETTINGS = [
    {"name": "eventual"},
    {"name": "eventual", "converges_within": "1ms"},
    {"name": "eventual", "converges_within": "10ms", "max_loss": "1000ms"},
    {"name": "eventual", "max_staleness": "0ms"},
    {"name": "eventual", "max_staleness": "10ms"},
    {"name": "eventual", "max_staleness": "5ms", "max_loss": "5ms"},
    {"name": "eventual", "max_loss": "5ms"},
    TTL,
    TTL | {"faults_extend": True},
]


def history(random: Random, settings: dict) -> list[dict]:
    ops, values, steps = [], [None], random.randint(5, 9)
    for step in range(steps):
        told, applies = outcome(random)
        if random.random() < (0.45 if step < steps - 2 else 0.1):
            values += [step] * applies
            ops.append(line(random, step, told, "write", {"value": step}, "done"))
            continue
        value = random.choice(values) if random.random() < 0.3 else values[-1]
        if "ttl" in settings and value is not None and step - value >= random.choice([1, 3, 3, 3, 3, 6]):
            value = None
        is_settled = step >= steps - 2 and random.random() < (0.2 if "ttl" in settings else 0.9)
        ops.append(line(random, step, told, "settled-read" if is_settled else "read", None, {"value": value}))
    return misplace(random, ops)


def is_legal(ops: list[dict], settings: dict) -> bool:
    writes = {op["args"]["value"]: op for op in ops if op["f"] == "write" and op["outcome"] != "failed"}
    reads = [(op, op["reply"]["value"]) for op in ok(ops, "read", "settled-read")]
    if any(value is not None and (value not in writes or precedes(op, writes[value])) for op, value in reads):
        return False
    times = {name: int(text[:-2]) * MS for name, text in settings.items() if str(text).endswith("ms")}
    if "ttl" in settings:
        return expires(writes, reads, times["ttl"], times["max_lateness"], "faults_extend" in settings)
    is_fresh = misses_nothing(writes, reads, times.get("max_staleness", NEVER), times.get("max_loss"))
    return is_fresh and converges(writes, reads, times.get("converges_within", 10_000 * MS))


def misses_nothing(writes: dict, reads: list[tuple], staleness: int, loss: int | None) -> bool:
    for read, value in reads:
        bound = staleness * (read["f"] == "read")
        sightings = [hi(other) for other, seen in reads if seen == value]
        later = [op for op in writes.values() if value is None or min(hi(writes[value]), *sightings) < lo(op)]
        missed = [op for op in later if hi(op) + bound < lo(read)]
        if missed and (loss is None or max(map(lo, missed)) - min(map(hi, missed)) > loss):
            return False
    return True


def converges(writes: dict, reads: list[tuple], within: int) -> bool:
    def may_be_spreading(value: int | None, during: dict) -> bool:
        first_read = min(hi(read) for read, seen in reads if seen == value)
        return value is not None and writes[value]["outcome"] != "ok" and lo(during) <= first_read + within

    settled = sorted((each for each in reads if each[0]["f"] != "read"), key=lambda each: hi(each[0]))
    return all(
        x == y
        or any(hi(first) < lo(op) <= hi(second) for op in writes.values())
        or may_be_spreading(x, second)
        or may_be_spreading(y, first)
        for (first, x), (second, y) in itertools.combinations(settled, 2)
    )


def expires(writes: dict, reads: list[tuple], ttl: int, lateness: int, faults_extend: bool) -> bool:
    spans = {
        value: (lo(op), min(hi(each) for each in [op, *(read for read, seen in reads if seen == value)]))
        for value, op in writes.items()
    }
    nulls = [(lo(read), hi(read)) for read, value in reads if value is None]

    def is_replaced(end: int, read: dict, others: list[tuple[int, int]]) -> bool:
        return any(end < a and b < lo(read) for a, b in [*spans.values(), *others])

    def may_have_expired(value: int, read: dict) -> bool:
        start, end = spans[value]
        is_read_later = any(seen == value and precedes(read, other) for other, seen in reads)
        return start + ttl * 9 // 10 <= hi(read) and not is_replaced(end, read, []) and not is_read_later

    for read, value in reads:
        if value is None:
            continue
        end, is_settled = spans[value][1], read["f"] != "read"
        is_late = lo(read) > end + ttl + lateness and (is_settled or not faults_extend)
        if is_late or is_replaced(end, read, nulls) or (is_settled and writes[value]["outcome"] == "ok"):
            return False
    # Each read of null after a write needs an expiry, and one expiry can't serve on both sides of another write.
    emptied = [read for read, value in reads if value is None and is_replaced(-NEVER, read, [])]
    causes = [[value for value in spans if may_have_expired(value, read)] for read in emptied]
    return any(
        not any(
            x == y and is_replaced(hi(first), second, [])
            for (first, x), (second, y) in itertools.permutations(zip(emptied, chosen, strict=True), 2)
        )
        for chosen in itertools.product(*causes)
    )
