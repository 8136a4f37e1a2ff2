"""Holds a run's record and verdict against what was seen on the wire.

Each check returns how many things it looked at, and those of them that break the promise.
"""

import json
import math
import subprocess
import tempfile
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import cached_property

import wire
import witness
from pairing import Pairing, agrees
from witness import earliest, latest

EXITS = {"pass": 0, "violation": 1, "unknown": 3, "incomplete": 4, "invalid": 5}
#: What the kernel had already queued may still leave a node this long after a fault has begun.
SETTLING_NS = 100_000_000
NO_SKEW = {"skew_ns": 0}


@dataclass
class Case:
    """What the tester says of a run, and what was seen."""

    programs: object
    folder: object
    result: dict
    ops: list
    issued: dict
    nodes: dict
    #: The verdict that the store and the losses call for.
    deserved: str
    lost_every_copy: bool

    @classmethod
    def load(cls, programs, folder, captures, deserved, lost_every_copy=False):
        with tempfile.NamedTemporaryFile("r") as history:
            export = [programs.faultline, "export", folder, "--to", "jsonl", "--out", history.name]
            subprocess.run(export, capture_output=True)
            with open(history.name) as file:
                lines = [json.loads(line) for line in file]
        ops, issued = [NO_SKEW | line for line in lines if "f" in line], lines[-1].get("issued", {})
        result = json.loads((folder / "result.json").read_text())
        for violation in result["violations"]:
            violation["witness"] = [NO_SKEW | op for op in violation["witness"]]
        return cls(programs, folder, result, ops, issued, wire.load(captures), deserved, lost_every_copy)

    @cached_property
    def requests(self):
        return [request for node in self.nodes.values() for request in node.requests]

    @cached_property
    def pairing(self):
        return Pairing(self.ops, self.requests)

    @property
    def is_whole(self):
        return self.result["verdict"] != "incomplete"

    @cached_property
    def violated(self):
        return {violation["key"] for violation in self.result["violations"]}


def requests_are_recorded(case):
    """Every request on the wire has a recorded start"""
    return (0, []) if case.lost_every_copy else (len(case.requests), case.pairing.unrecorded)


def losses_are_owned_up_to(case):
    """If any request is missing from the record, the run is incomplete"""
    return len(case.pairing.unrecorded), case.pairing.unrecorded if case.is_whole else []


def counts_are_true(case):
    """The counts in the result are those of the record"""
    if not case.is_whole:
        return 1, [] if case.result["record"]["gaps"] else ["incomplete, with no gap named"]
    record, keys, names = case.result["record"], case.result["keys"], set(map(witness.name, case.ops))
    promised = {(int(worker), seq) for worker, count in case.issued.items() for seq in range(count)}
    claims = {
        "the trailer": names == promised,
        "operations": case.result["operations"] == record["issued"] == record["recorded"] == len(case.ops),
        "keys": keys["total"] == len({op["key"] for op in case.ops}),
        "the keys' parts": keys["total"]
        == keys["passed"] + len(case.violated) + len(case.result["unknown_keys"]),
    }
    return len(claims), [claim for claim, holds in claims.items() if not holds]


def oks_were_answered(case):
    """Every ok is a reply that the store really sent"""
    return sum(op["outcome"] == "ok" for op in case.ops), case.pairing.unanswered


def failures_had_no_effect(case):
    """A failed write was refused or never arrived, and nobody saw its value"""
    failed = {op["value"] for op in case.ops if op["outcome"] == "failed" and "value" in op}
    landed = [
        op for op, request in case.pairing.named if op and op["value"] in failed and not agrees(op, request)
    ]
    seen = [
        request
        for request in case.requests
        if request["outcome"] == "ok" and witness.needs(request) in failed
    ]
    return len(failed), landed + seen


def nothing_is_sent_twice(case):
    """No write is retried, or sent as anything but what was recorded"""
    named = [(op, request) for op, request in case.pairing.named if op]
    repeated = [value for value, times in Counter(op["value"] for op, _ in named).items() if times > 1]
    return len(named), repeated + [op for op, request in named if not agrees(op, request)]


def order_is_real(case):
    """An operation precedes another only if it did on the wire, whatever the drivers' clocks"""
    by_clock, broken = defaultdict(list), []
    for op, request in case.pairing.named:
        if op:
            by_clock[case.nodes[request["node"]].machine].append((op, request))
    for pairs in by_clock.values():
        ended = sorted(
            (latest(op), request["end"] or math.inf) for op, request in pairs if op["outcome"] == "ok"
        )
        passed, last_reply = 0, -math.inf
        for op, request in sorted(pairs, key=lambda pair: earliest(pair[0])):
            while passed < len(ended) and ended[passed][0] < earliest(op):
                passed, last_reply = passed + 1, max(last_reply, ended[passed][1])
            if request["start"] < last_reply:
                broken.append(op)
    return sum(map(len, by_clock.values())), broken


def intervals_hold_the_truth(case):
    """An interval and its skew are long enough for the request and its reply"""
    pairs = [pair for pairs in case.pairing.timed.values() for pair in pairs]
    room = lambda op: (latest(op) - earliest(op)) * (1 + wire.DRIFT)
    return len(pairs), [op for op, request in pairs if request["end"] - request["start"] > room(op)]


def faults_showed(case):
    """Each confirmed fault shows in the traffic (but a clock jump, which can't)"""
    if not case.is_whole:
        return 0, []
    faults = [
        fault for fault in case.result["faults"] if fault["confirmed"] and fault["kind"] != "clock-jump"
    ]
    broken = [fault["description"] for fault in faults if not showed(case, fault)]
    if case.result["verdict"] == "pass":
        broken += [fault["description"] for fault in case.result["faults"] if not fault["confirmed"]]
    return len(faults), broken


def showed(case, fault):
    def during(name, times):
        start, end = fault["window"]["from"], fault["window"]["until"]
        offsets = case.pairing.offsets[name]
        first, last = start + offsets.around(start)[1] + SETTLING_NS, end + offsets.around(end)[0]
        return bisect_left(times, last) - bisect_left(times, first)

    def heard(name, other):
        return during(name, case.nodes[name].heard.get(other, []))

    if fault["kind"] == "partition":
        one, other = (side.split() for side in fault["description"].removeprefix("partition ").split("|"))
        cut = [pair for a in one for b in other for pair in ((a, b), (b, a))]
        return not any(heard(a, b) for a, b in cut) and any(during(a, case.nodes[a].sent[b]) for a, b in cut)
    if fault["kind"] == "client-cut":
        return all(
            not heard(name, "clients") and during(name, case.nodes[name].spoke) for name in fault["nodes"]
        )
    return not any(during(name, case.nodes[name].spoke) for name in fault["nodes"])


def witnesses_hold(case):
    """Each witness is copied from the history, illegal, closed and minimal"""
    by_key, violations = defaultdict(list), case.result["violations"]
    for op in case.ops:
        by_key[op["key"]].append(op)
    flaws = {
        violation["key"]: witness.flaw(violation["witness"], by_key[violation["key"]])
        for violation in violations
    }
    return len(flaws), [f"{key} {flaw}" for key, flaw in flaws.items() if flaw]


def porcupine(case, ops):
    """The verdict on each key that it finishes. An unknown write that nobody saw or expected can't matter."""
    needed = {witness.needs(op) for op in ops if op["outcome"] != "failed"} | {None}
    with tempfile.NamedTemporaryFile("w") as file:
        kept = [op for op in ops if op["outcome"] == "ok" or op.get("value") in needed]
        file.writelines(json.dumps(line) + "\n" for line in [{}, *kept])
        file.flush()
        lines = subprocess.check_output(
            [case.programs.porcupine, "-each-key", file.name], text=True
        ).splitlines()
    return {key: verdict for key, verdict in map(str.split, lines) if verdict != "timeout"}


def verdicts_fit_the_wire(case):
    """Porcupine, on the wire's own history, finds each violation, and none behind a pass"""
    base = next(iter(case.nodes.values()))
    observed = []
    for node in case.nodes.values():
        ahead, error = wire.clock_difference(node, base)
        for request in node.requests:
            observed.append(
                request | {end: (request[end] or 0) - ahead for end in ("start", "end")} | {"skew_ns": error}
            )
    verdicts = porcupine(case, observed)
    invented = [key for key in case.violated if verdicts.get(key) == "pass"]
    missed = [
        key
        for key, verdict in verdicts.items()
        if verdict == "violation" and case.result["verdict"] == "pass"
    ]
    return len(verdicts), invented + missed


def verdicts_fit_the_record(case):
    """Porcupine, on the exported record, agrees on every key that it finishes"""
    verdicts = porcupine(case, case.ops) if case.is_whole else {}
    return len(verdicts), [
        key for key, verdict in verdicts.items() if (verdict == "violation") != (key in case.violated)
    ]


def written_keys_were_read(case):
    """Behind a pass, every key was read on the wire after its last acknowledged write"""
    written, read = {}, {}
    for request in case.requests if case.result["verdict"] == "pass" else []:
        if request["outcome"] == "ok" and request["f"] == "read":
            read[request["key"]] = max(read.get(request["key"], 0), request["start"])
    for op, request in case.pairing.named if read else []:
        if op and op["outcome"] == "ok" and op.get("swapped", True):
            written[op["key"]] = max(written.get(op["key"], 0), request["end"] or 0)
    return len(written), [key for key, time in written.items() if read.get(key, 0) < time]


def verdict_is_deserved(case):
    """Losing a part of the tester costs time, and never the right verdict"""
    return 1, [] if case.result["verdict"] == case.deserved else [case.result["reasons"] or "pass"]


def result_is_borne_out(case):
    """`faultline check` and `faultline-verify` say the same of the folder"""
    check = subprocess.run([case.programs.faultline, "check", "--jobs=2", case.folder], capture_output=True)
    verify = subprocess.run([case.programs.verify, case.folder], capture_output=True)
    broken = [] if check.returncode == EXITS[case.result["verdict"]] else [f"check exits {check.returncode}"]
    return 2, broken + (
        [] if (verify.returncode == 0) == case.is_whole else [f"verify: {verify.stdout + verify.stderr}"]
    )


ALL = [
    requests_are_recorded,
    losses_are_owned_up_to,
    counts_are_true,
    oks_were_answered,
    failures_had_no_effect,
    nothing_is_sent_twice,
    order_is_real,
    intervals_hold_the_truth,
    faults_showed,
    witnesses_hold,
    verdicts_fit_the_wire,
    verdicts_fit_the_record,
    written_keys_were_read,
    verdict_is_deserved,
    result_is_borne_out,
]
