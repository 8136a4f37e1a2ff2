"""docs/models/set.md, counter.md, bank.md, scan.md and unique-ids.md. All but the last are judged by trying every order."""

import itertools
from collections.abc import Callable
from random import Random
from typing import Any

from .lines import line, misplace, ok, outcome, precedes

SETTINGS = [
    *({"name": name} for name in ("set", "counter", "bank", "scan", "unique-ids")),
    {"name": "bank", "overdrafts": False},
    {"name": "unique-ids", "increasing": True},
]
NAMES = range(3)
#: The states that an operation may lead to.
Step = Callable[[Any, dict], list]


def draw(random: Random, model: str, state: Any, step: int) -> tuple[str, dict | None, object, Any]:
    """A call, its reply, and the next state."""
    is_read, amount, (a, b) = random.random() < 0.5, random.choice([1, 2, 2, 3, -1]), random.sample(NAMES, 2)
    if model == "unique-ids":
        return "generate", None, {"id": state + 1}, state + 1
    if model == "set" and is_read:
        return "read", None, {"values": random.sample(state, len(state)) + state[: random.random() < 0.02]}, state
    if model == "set":
        value = random.choice([step, step, step, 0])
        return "add", {"value": value}, "done", sorted({*state, value})
    if model == "counter" and is_read:
        return "read", None, {"count": state}, state
    if model == "counter":
        return "add", {"amount": amount}, random.choice(["done", {"count": state + amount}]), state + amount
    if model == "bank" and is_read:
        return "read", None, {"balances": [each for each in enumerate(state) if each[1] or a]}, state
    if model == "bank":
        after, amount = list(state), abs(amount)
        after[a] -= amount
        after[b] += amount * (random.random() < 0.97)
        return "transfer", {"from": a, "to": b, "amount": amount}, "done", after
    bounds = {"from": random.choice([0, 0, 1]), "to": random.choice([2, 3, 3])}
    entries = [each for each in state.items() if bounds["from"] <= each[0] < bounds["to"] or random.random() < 0.03]
    if is_read and amount == 2:
        return "list", bounds, {"names": [name for name, _ in entries]}, state
    if is_read:
        return "scan", bounds, {"entries": entries}, state
    if amount == 2:
        return "delete", {"name": a}, "done", {name: value for name, value in state.items() if name != a}
    return "put", {"name": a, "value": step}, "done", state | {a: step}


def history(random: Random, settings: dict) -> list[dict]:
    model = settings["name"]
    ops, states = [], [{"set": [], "bank": [4, 3, 3], "scan": {}}.get(model, 0)]
    for step in range(random.randint(4, 8)):
        told, applies = outcome(random)
        state = random.choice(states) if random.random() < 0.35 else states[-1]
        f, args, reply, after = draw(random, model, state, step)
        states += [after] * (applies and after != state)
        ops.append(line(random, step, told, f, args, reply))
    return misplace(random, ops)


def has_order(ops: list[dict], step: Step, state: Any) -> bool:
    return all(op["outcome"] != "ok" for op in ops) or any(
        has_order([other for other in ops if other is not op], step, after)
        for op in ops
        if not any(precedes(other, op) for other in ops)
        for after in step(state, op)
    )


def of_set(state: frozenset, op: dict) -> list:
    if op["f"] == "add":
        return [state | {op["args"]["value"]}]
    return [state] * (sorted(op["reply"]["values"]) == sorted(state))


def of_counter(state: int, op: dict) -> list:
    after = state + op.get("args", {}).get("amount", 0)
    return [after] * (op.get("reply", "done") in ("done", {"count": after}))


def of_bank(state: list[int] | None, op: dict) -> list:
    """The opening balances are whatever the first read needs."""
    if op["f"] == "read":
        seen = [dict(op["reply"]["balances"]).get(name, 0) for name in NAMES]
        return [seen] * (state in (None, seen))
    change = {op["args"]["from"]: -op["args"]["amount"], op["args"]["to"]: op["args"]["amount"]}
    return [state and [state[name] + change.get(name, 0) for name in NAMES]]


def is_legal_name(ops: list[dict], name: int) -> bool:
    def is_about(args: dict) -> bool:
        return args["name"] == name if "name" in args else args["from"] <= name < args["to"]

    def step(state: int | None, op: dict) -> list:
        if op["f"] == "list":
            return [state] * ((name in op["reply"]["names"]) == (state is not None))
        if op["f"] == "scan":
            return [state] * (dict(op["reply"]["entries"]).get(name) == state)
        return [op["args"].get("value")]

    is_in_range = all(is_about(op["args"]) or step(None, op) for op in ok(ops, "scan", "list"))
    return is_in_range and has_order([op for op in ops if is_about(op["args"])], step, None)


def is_legal(ops: list[dict], settings: dict) -> bool:
    model = settings["name"]
    if model == "unique-ids":
        pairs = itertools.permutations([(op, op["reply"]["id"]) for op in ok(ops, "generate")], 2)
        return not any(x == y or "increasing" in settings and precedes(a, b) and x > y for (a, x), (b, y) in pairs)
    pending = [op for op in ops if op["outcome"] == "unknown" and op["f"] not in ("read", "scan", "list")]
    ops = [op for op in ops if op["outcome"] == "ok"] + pending
    if model == "scan":
        return all(is_legal_name(ops, name) for name in NAMES)
    if "overdrafts" in settings and any(each[1] < 0 for op in ok(ops, "read") for each in op["reply"]["balances"]):
        return False
    return has_order(ops, *{"set": (of_set, frozenset()), "counter": (of_counter, 0), "bank": (of_bank, None)}[model])
