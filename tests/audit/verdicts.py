"""The promises about a pass and a violation, held against the wire and against other checkers."""

import json
import subprocess
import tempfile
from functools import partial

import files
import group_rules
import models
import witness
from case import Case, by_key
from models import those, values_seen, writers

EXITS = {"pass": 0, "violation": 1, "unknown": 3, "incomplete": 4, "invalid": 5, "store-failure": 6}
#: The reference store's, and the plan's.
REDELIVERY_NS = 2 * 10**9
#: The plans' own. Audit queues are numbered on from these.
QUEUES = 50


def witnesses_hold(case):
    """Each witness is copied from the history, illegal, closed and minimal"""
    keys = by_key(case.ops)
    flaws = {it["key"]: flaw(case, it, keys[it["key"]]) for it in case.result["violations"]}
    return len(flaws), [f"{key} {flaw}" for key, flaw in flaws.items() if flaw]


def flaw(case, violation, history):
    shown = violation["witness"]
    if case.is_of_groups:
        return witness.group_flaw(shown, history, group_rules.IS_LEGAL[case.model])
    if violation["kind"].startswith("revision-"):
        return witness.flaw(shown, history, lambda ops, _: not group_rules.revisions_are_legal(ops))
    is_proof = witness.is_proof if case.model == "register" else partial(models.is_proof, case.model)
    return witness.flaw(shown, history, is_proof)


def second_opinion(case, ops):
    """Whether each key is legal, of those that can be decided."""
    if case.is_of_groups:
        return {key: group_rules.IS_LEGAL[case.model](ops) for key, ops in by_key(ops).items()}
    if case.model == "register":
        misnumbered = {key: False for key, ops in by_key(ops).items() if not group_rules.revisions_are_legal(ops)}
        return porcupine(case, ops) | misnumbered
    return {key: models.IS_LEGAL[case.model](ops) for key, ops in by_key(ops).items()}


def porcupine(case, ops):
    """An unknown write that nobody saw or expected can't matter."""
    needed = {witness.needs(op) for op in ops if op["outcome"] != "failed"} | {None}
    with tempfile.NamedTemporaryFile("w") as file:
        kept = [op for op in ops if op["outcome"] == "ok" or op.get("value") in needed]
        file.writelines(json.dumps(line) + "\n" for line in [{}, *kept])
        file.flush()
        lines = subprocess.check_output([case.programs.porcupine, "-each-key", file.name], text=True).splitlines()
    return {key: verdict == "pass" for key, verdict in map(str.split, lines) if verdict != "timeout"}


def verdicts_fit_the_wire(case):
    """Another checker, on the wire's own history, finds each violation, and none behind a pass"""
    legal = second_opinion(case, case.observed)
    invented = [key for key in case.violated - never_redelivered(case) if legal.get(key)]
    missed = [key for key, is_legal in legal.items() if case.passed and not is_legal]
    return len(legal), invented + missed


def never_redelivered(case: Case) -> set[str]:
    """The queues whose witness is a message that was sent to a consumer, which was lost before it acknowledged it."""
    if case.model != "at-least-once-queue":
        return set()
    deliveries = those(case.requests, "dequeue")
    owed = {it["value"] for it in deliveries} - {it["value"] for it in deliveries if it.get("acknowledged")}
    return {it["key"] for it in case.result["violations"] for op in it.get("witness", []) if op["value"] in owed}


def verdicts_fit_the_record(case):
    """Another checker, on the exported record, agrees on every key that it finishes"""
    legal = second_opinion(case, case.ops) if case.is_whole else {}
    return len(legal), [key for key, is_legal in legal.items() if is_legal == (key in case.violated)]


def written_keys_were_read(case):
    """Behind a pass, every key was read from every node that serves, after its last acknowledged write"""
    if not case.passed or case.is_of_queues or case.is_of_groups:
        return 0, []
    acknowledged = writers(op for op in case.ops if op["outcome"] == "ok").keys() - {None}

    def was_read(ops, node):
        writes = [op for value, op in writers(ops).items() if value in acknowledged]
        return any_began_after([op for op in those(ops, "read") if op["node"] == node], writes)

    nodes, keys = serving(case), by_key(case.observed)
    unread = [f"{key} at {node}" for key in keys for node in nodes if not was_read(keys[key], node)]
    return len(keys) * len(nodes), unread


def serving(case):
    return {op["node"] for op in case.observed if op["outcome"] == "ok"}


def queues_were_drained(case):
    """Behind a verdict on a queue, every node called it empty after its last delivery was due again"""
    if not case.is_of_queues or case.result["verdict"] not in ("pass", "violation"):
        return 0, []
    wait = REDELIVERY_NS if case.model == "at-least-once-queue" else 0
    nodes, keys = serving(case), by_key(case.observed)

    def was_drained(ops, node):
        empties = [op for op in those(ops, "dequeue") if op["value"] is None and op["node"] == node]
        return any_began_after(empties, list(filter(values_seen, ops)), wait)

    def is_drained(key):
        """An audit queue is read from one node."""
        enough = all if int(key.removeprefix("k")) < QUEUES else any
        return enough(was_drained(keys[key], node) for node in nodes)

    return len(keys), [key for key in keys if not is_drained(key)]


def any_began_after(ops, others, wait=0):
    """As far as the machines' clocks can tell."""
    last = max((op["end"] - op["skew_ns"] for op in others), default=0)
    return any(op["start"] + op["skew_ns"] >= last + wait for op in ops)


def store_was_kept_busy(case):
    """Behind a pass, requests reached the store in most seconds of the load"""
    if not case.passed:
        return 0, []
    starts, seconds = {op["start"] // 10**9 for op in case.observed}, case.result["load"]["seconds"]
    busy = sum(start < min(starts) + seconds for start in starts)  # The final reads are no part of the load.
    return busy, [] if busy > seconds / 2 else [f"only {busy} of {seconds:.0f}"]


def verdict_is_deserved(case):
    """Losing a part of the tester costs time, and never the right verdict"""
    return 1, [] if case.result["verdict"] == case.scenario.deserved else [case.result["reasons"] or "pass"]


def result_is_borne_out(case):
    """`faultline check` and `faultline-verify` say the same of the folder"""
    check = files.run(case.programs.faultline, "check", "--jobs=2", case.folder)
    verify = files.run(case.programs.verify, case.folder)
    claims = {
        f"check exits {check.returncode}": check.returncode == EXITS[case.result["verdict"]],
        f"verify: {verify.stdout}{verify.stderr}": (verify.returncode == 0) == case.is_whole,
    }
    return len(claims), [claim for claim, holds in claims.items() if not holds]


PROMISES = [
    witnesses_hold,
    verdicts_fit_the_wire,
    verdicts_fit_the_record,
    written_keys_were_read,
    queues_were_drained,
    store_was_kept_busy,
    verdict_is_deserved,
    result_is_borne_out,
]
