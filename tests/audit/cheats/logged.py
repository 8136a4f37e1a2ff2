"""Holds each model's record against a log that the store keeps of every request and reply.

The runs are simulated, or real and with roles killed under load. Groups and queues are small, so that many retire.
"""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from case import PASS, Attempt, Bench, Case, Json, Outcome, Simulating, named, simulated, unless
from obligations import EVENTUAL, LOCK, LOG, front, struck

MODELS = {
    "register": "",
    "append": "",
    "fifo-queue": "",
    "at-least-once-queue": "",
    "log": f"{LOG}, messages_per_key = 200",
    "watch": "updates_per_group = 32",
    "transaction": "",
    "weak-reads": 'level = "stale", data = "list", writes_per_key = 8',
    "lock": f"{LOCK}, grants_per_lock = 4",
    "set": "writes_per_key = 8",
    "scan": "writes_per_key = 8",
    "bank": "writes_per_key = 8",
    "counter": "writes_per_key = 8",
    "eventual": EVENTUAL,
}
PAYLOAD = re.compile(r"[0-9a-f]{13}.{3,}")
WRITES = ("write", "append", "enqueue")


def plain(value: Any) -> Any:
    """An export has each payload's number in its place. Either side may leave out a field that is null, false or empty."""
    if isinstance(value, dict) and "partition" in value and "messages" in value:
        return plain([value["partition"], value["messages"]])  # The driver fills in where a consumed batch began.
    if isinstance(value, dict):
        return {name: plain(each) for name, each in sorted(value.items()) if each or each == 0 and each is not False}
    if isinstance(value, list):
        return [plain(each) for each in value]
    return int(value[:13], 16) if isinstance(value, str) and PAYLOAD.fullmatch(value) else value


def call_of(request: Json, model: str) -> str:
    f = request["f"].removeprefix(f"{model}-").replace("read-list", "read")
    arguments = request.get("args") or (request.get("value") if f in WRITES else None)
    return json.dumps([request["key"], f, plain(arguments)])


def reply_of(request: Json, answer: Json) -> str:
    if "reply" in answer:
        return json.dumps(plain(answer["reply"]))
    return json.dumps(None if request["f"] in WRITES else plain(answer.get("values", answer.get("value"))))


def differences(log: list[Json], history: list[Json], model: str, max_skew: Json | None = None) -> Iterator[str]:
    """`max_skew` has each driver's widest bound in a real run. A home key's operations have no skew among themselves,
    but against any other clock they have their driver's."""
    missing = Counter(call_of(each["request"], model) for each in log) - Counter(call_of(op, model) for op in history)
    yield from (f"the record lacks {call}" for call in missing)

    served, recorded = defaultdict(list), defaultdict(list)
    for each in (each for each in log if each["answer"]["outcome"] == "ok"):
        served[call_of(each["request"], model), reply_of(each["request"], each["answer"])].append(each["at"])
    for op in (op for op in history if op["outcome"] == "ok"):
        recorded[call_of(op, model), reply_of(op, op)].append(op)
    yield from (f"the store never answered {pair}" for pair, ops in recorded.items() if len(ops) > len(served[pair]))

    pairs = [(ops[0], served[pair][0]) for pair, ops in recorded.items() if len(ops) == len(served[pair]) == 1]
    if len(pairs) < 100:
        yield f"only {len(pairs)} operations could be paired"
        return
    # One offset between the two clocks must put each request inside its operation's interval.
    margins = [op.get("skew_ns") or max_skew[op["host"]] if max_skew else op.get("skew_ns", 0) for op, _ in pairs]
    offsets = [(op["start"] - by - at, op["end"] + by - at) for (op, at), by in zip(pairs, margins)]
    if max(least for least, _ in offsets) > min(most for _, most in offsets):
        yield "some operation's interval does not hold the time at which the store served it"
    yield from misordered([(op, at) for op, at in pairs if not op.get("skew_ns")])


def misordered(pairs: list[tuple[Json, int]]) -> Iterator[str]:
    """Of operations with no skew, each with the time at which it was served. None may precede one that was served earlier."""
    latest_start: dict[str, int] = {}
    for op, _ in sorted(pairs, key=lambda pair: pair[1]):
        if op["end"] < latest_start.get(op["key"], op["end"]):
            yield f"{op} was served after an operation that began at {latest_start[op['key']]}"
        latest_start[op["key"]] = max(op["start"], latest_start.get(op["key"], op["start"]))


def lines(path: Path) -> Iterator[Json]:
    return (json.loads(line) for line in path.read_text().splitlines() if line.startswith("{") and line.endswith("}"))


def compared(attempt: Attempt, model: str) -> Attempt:
    def compare(bench: Bench) -> Outcome:
        outcome = attempt(bench)
        bench.command("export", "run", "--to=jsonl", "--out=history.jsonl")
        history = [line for line in lines(bench.folder / "history.jsonl") if "f" in line]
        is_real = outcome.result["engine"] == "real"
        max_skew = {each["host"]: each["max_skew_ns"] for each in outcome.result["clock"]["hosts"] if is_real}
        return unless(differences(list(lines(bench.folder / "run/logs/n1.log")), history, model, max_skew), outcome)

    return compare


def cases(model: str) -> Iterator[Case]:
    # A drain needs hundreds of answers in a row.
    modes = "logs" if model == "at-least-once-queue" else "logs loses-replies"
    plan = front(modes, model, MODELS[model], seconds=12)
    yield Case(f"{model}-simulated", PASS, Simulating(compared(simulated(plan), model)))
    yield Case(f"{model}-struck", PASS, compared(struck(plan, 3, "driver", "recorder", "checker"), model))


CASES = named("logged", [case for model in MODELS for case in cases(model)])
