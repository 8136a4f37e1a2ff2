"""Files that users bring: other tools' histories, the folders of earlier versions, and models in Lua.

Each short Jepsen history is judged by trying every order, and is given to `faultline check` in one of the spellings of
docs/reference/histories.md.
"""

import glob
import json
import os
import shutil
from collections.abc import Callable, Iterator
from random import Random

from checks import Score
from rig import FAULTLINE, VERIFY, tool

FILES = 400
OLD_FOLDERS = os.path.join(os.path.dirname(__file__), "../e2e/tests/check/record-version-*")
HOSTILE_MODEL = """return { initial = 0, operations = {
  add = {
    draw = function(random) return { amount = random(5) } end,
    step = function(total, args) if args.amount == 9 then DEED end return total + args.amount end,
  },
  get = { read = function(total) return total end },
} }"""
#: Each state that a call may leave, with the value of its completion. There is none if the call can't succeed.
Step = Callable[[object, str, object], Iterator[tuple[object, object]]]


def register(held: object, f: str, value: object) -> Iterator[tuple[object, object]]:
    if f != "cas":
        yield (held, held) if f == "read" else (value, value)
    elif held == value[0]:
        yield value[1], value


def mutex(is_held: object, f: str, _value: object) -> Iterator[tuple[object, object]]:
    if bool(is_held) == (f == "release"):
        yield not is_held, None


def unordered_queue(held: object, f: str, value: object) -> Iterator[tuple[object, object]]:
    held = held or frozenset()
    if f == "enqueue":
        yield held | {value}, value
    else:
        yield from [(held - {each}, each) for each in held] or [(held, None)]


def draw(random: Random, step: Step, number: int) -> tuple[str, object]:
    if step is mutex:
        return random.choice(["acquire", "release"]), None
    if step is unordered_queue:
        return random.choice([("enqueue", number), ("dequeue", None)])
    old, new = random.randrange(3), random.randrange(3)
    return random.choice([("read", None), ("read", None), ("write", new), ("cas", [old, new])])


def history(random: Random, step: Step, first: object, keys: int) -> list[dict]:
    """The calls of a store that now and then goes back to an earlier state."""
    states, ops = [[first] for _ in range(keys)], []
    for number in range(random.randint(3, 8)):
        key, (f, value) = random.randrange(keys), draw(random, step, number)
        held = random.choice(states[key]) if random.random() < 0.4 else states[key][-1]
        options = list(step(held, f, value))
        told = random.choices(["ok", "info"], [6, 1])[0] if options else "fail"
        after, reply = random.choice(options) if options else (states[key][-1], value)
        if told == "ok" or random.random() < 0.5:
            states[key].append(after)
        start, end = (number + sign * random.uniform(0, random.choice([0.4, 0.4, 2])) for sign in (-1, 1))
        ops.append(dict(process=number, key=key, f=f, value=value, type=told, reply=reply, start=start, end=end))
    return ops


def is_legal(ops: list[dict], step: Step, state: object) -> bool:
    ops = [op for op in ops if op["type"] != "fail"]
    return all(op["type"] != "ok" for op in ops) or any(
        is_legal([other for other in ops if other is not op], step, after)
        for op in ops
        if not any(other["type"] == "ok" and other["end"] < op["start"] for other in ops)
        for after, reply in step(state, op["f"], op["value"])
        if op["type"] != "ok" or reply == op["reply"]
    )


def is_tested(ops: list[dict], first: object) -> bool:
    """Whether a legal file passes, and is not `invalid`. A swap, an acquire and a release both read and write."""
    answered = [op for op in ops if op["type"] == "ok"]
    reads = [op for op in answered if op["f"] not in ("write", "enqueue")]
    writes = [op for op in answered if op["f"] not in ("read", "dequeue")]
    if writes:
        return any(read["end"] > write["start"] for read in reads for write in writes)
    has_attempt = any(op["f"] not in ("read", "dequeue") for op in ops)
    return any(read["reply"] != first or not has_attempt for read in reads)


def entries(ops: list[dict], keyed: str | None) -> Iterator[dict]:
    moments = [(op["start"], "invoke", op) for op in ops] + [(op["end"], op["type"], op) for op in ops]
    for _, kind, op in sorted(moments, key=lambda moment: moment[0]):
        value = op["reply"] if kind == "ok" else op["value"]
        fields = {"field": dict(key=op["key"], value=value), "tuple": dict(value=[op["key"], value])}
        yield dict(process=op["process"], type=kind, f=op["f"]) | fields.get(keyed, dict(value=value))


def edn(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f":{field} {edn(each)}" for field, each in value.items()) + "}"
    if isinstance(value, list):
        return "[" + " ".join(map(edn, value)) + "]"
    return f":{value}" if isinstance(value, str) else "nil" if value is None else str(value)


def text(entry: dict) -> str:
    return "\t".join(map(edn, entry.values()))


def check(folder: str, score: Score, random: Random) -> None:
    for step, first, keyed, flags in [
        (register, None, None, ["--initial", "nil"]),
        (register, 0, None, ["--initial", "0"]),
        (register, None, "field", ["--initial", "nil"]),
        (register, 0, "tuple", ["--initial", "0"]),
        (mutex, False, None, ["--model", "mutex"]),
        (unordered_queue, None, None, ["--model", "unordered-queue"]),
    ]:
        illegal = 0
        for _ in range(FILES):
            ops = history(random, step, first, 2 if keyed else 1)
            spell = random.choice([edn, json.dumps] + [text] * (keyed != "field"))
            written = random.choice(["\n", "\r\n"]).join(map(spell, entries(ops, keyed))) + "\n"
            with open(f"{folder}/foreign", "w") as file:
                file.write(written)
            legal = all(is_legal([op for op in ops if op["key"] == key], step, first) for key in range(2))
            expected = 1 if not legal else 0 if is_tested(ops, first) else 5
            checked = tool(FAULTLINE, "check", f"{folder}/foreign", *flags)
            why = f"exit {checked.returncode}, not {expected}, with {flags}: {checked.stderr[-200:]}\n{written}"
            score("D79", checked.returncode == expected, why)
            illegal += not legal
        score("forged", 0.05 < illegal / FILES < 0.9, f"{step.__name__}: {illegal} of the files are illegal")
    old_folders(folder, score)
    hostile_models(folder, score)


def hostile_models(folder: str, score: Score) -> None:
    """The first is the control. The others misbehave only at an amount that no draw gives, so they are loaded."""
    add = dict(worker=0, seq=0, key="k", f="add", args={"amount": 9}, start=1, end=2, outcome="ok", reply=None)
    with open(f"{folder}/own.jsonl", "w") as file:
        file.writelines(json.dumps(line) + "\n" for line in [{"faultline": 1, "model": "own"}, add, {"issued": {0: 1}}])
    for deed in [
        "",
        f"io.open('{folder}/canary', 'w')",
        f"os.execute('touch {folder}/canary')",
        "require('os')",
        "load('return 1')()",
        "leaked = 1",
        "while true do end",
        "local text = 'x' while true do text = text .. text end",
        "local function again() return 1 + again() end again()",
    ]:
        with open(f"{folder}/hostile.lua", "w") as file:
            file.write(HOSTILE_MODEL.replace("DEED", deed))
        code = tool(FAULTLINE, "check", f"{folder}/own.jsonl", "--model", f"{folder}/hostile.lua").returncode
        score("D81", code == (3 if deed else 0) and not os.path.exists(f"{folder}/canary"), f"exit {code} at {deed}")


def old_folders(folder: str, score: Score) -> None:
    """By docs/stability.md, only a pass from before version 4 changes its verdict."""
    for source in sorted(glob.glob(OLD_FOLDERS)):
        name = os.path.basename(source)
        old = shutil.copytree(source, f"{folder}/{name}")
        again = json.loads(tool(FAULTLINE, "--json", "check", old).stdout)
        if name.endswith("-killed"):  # It has no result, and only the violations that it had confirmed.
            with open(f"{old}/confirmed.json") as file:
                confirmed = {each["key"] for each in json.load(file)["confirmed"]}
            is_kept = confirmed and confirmed <= {each["key"] for each in again["violations"]}
            score("D68", again["verdict"] == "incomplete" and is_kept, f"{name} is now {again['reasons']}")
            continue
        with open(f"{old}/result.json") as file:
            stored = json.load(file)
        verdict = stored["verdict"] if int(name.split("-")[2]) >= 4 else "invalid"
        is_same = again["verdict"] == verdict and all(again[each] == stored[each] for each in ("operations", "keys"))
        score("D68", is_same and not tool(VERIFY, old).returncode, f"{name} is now {again['reasons']}")
