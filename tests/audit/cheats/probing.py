"""Stores of every model that are out after a restart: for 70% of their limit, so that they are probed, or for 140%."""

from pathlib import Path

from case import FAILURE, PASS, Case, named, toy

MODELS = {
    "register": "",
    "append": "",
    "fifo-queue": "",
    "at-least-once-queue": "",
    "log": "topics = 2, consumer_groups = 1, transactions = true, messages_per_key = 300",
    "watch": "updates_per_group = 32",
    "weak-reads": 'level = "stale", writes_per_key = 16',
    "transaction": 'isolation = "strict-serializable"',
    "lock": 'ttl = "500ms"',
    "own": f'file = "{Path(__file__).with_name("counter.lua").resolve()}"',
}


def out(model: str, modes: str) -> str:
    workload = "min_rate = 0\nkeys = 4" + "\naudit_queues = 2000" * (model == "fifo-queue")
    return toy(modes, model, MODELS[model], workload=workload, seconds=14)


CASES = named("probing", [
    Case(f"{model}-{way}-{when}", deserves, out(model, f"returns-{when} {way}"))
    for model in MODELS
    for way in ("refuses", "hangs")
    for when, deserves in [("in-time", PASS), ("too-late", FAILURE)]
])  # fmt: skip
