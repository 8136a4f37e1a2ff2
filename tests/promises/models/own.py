"""docs/models/own.md, for the model in bag.lua, which is written again here. It tries every order."""

import os
from collections.abc import Iterator
from random import Random

from .lines import line, misplace, outcome, precedes

SETTINGS = ["own"]
FLAGS = ["--model", os.path.join(os.path.dirname(__file__), "bag.lua")]


def steps(bag: list[int], f: str, args: dict | None) -> Iterator[tuple[list[int], object]]:
    """Each state and reply that the call may give."""
    if f == "put":
        yield sorted([*bag, args["item"]]), len(bag) + 1
    elif f == "list" or not bag:
        yield bag, bag if f == "list" else None
    else:
        yield from ((bag[:place] + bag[place + 1 :], item) for place, item in enumerate(bag))


def history(random: Random, _settings: str) -> list[dict]:
    ops, bag = [], []
    for step in range(random.randint(3, 8)):
        (told, applies), f = outcome(random), random.choice(["put", "put", "take", "list"])
        args = {"item": random.randint(1, 3)} if f == "put" else None
        after, reply = random.choice(list(steps(bag[random.random() < 0.15 :], f, args)))
        bag = after if applies else bag
        ops.append(line(random, step, told, f, args, reply))
    return misplace(random, ops)


def is_legal(ops: list[dict], settings: str, bag: list[int] | None = None) -> bool:
    ops = [op for op in ops if op["outcome"] != "failed"]
    return all(op["outcome"] != "ok" for op in ops) or any(
        is_legal([other for other in ops if other is not op], settings, after)
        for op in ops
        if not any(precedes(other, op) for other in ops)
        for after, reply in steps(bag or [], op["f"], op.get("args"))
        if op["outcome"] != "ok" or reply == op["reply"]
    )
