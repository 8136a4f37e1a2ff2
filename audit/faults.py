"""The promises that each fault took effect and that the store got over it, held against the wire."""

import re
from bisect import bisect_left

from models import writers

#: What the kernel had already queued may still leave a node this long after a fault has begun.
SETTLING_NS = 100_000_000
#: Redis tells the time in microseconds.
ROUNDING_NS = 1000
UNITS_NS = {"h": 3600 * 10**9, "m": 60 * 10**9, "s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}


def confirmed(case):
    return [fault for fault in case.result["faults"] if fault["confirmed"]] if case.is_whole else []


def windows(case, fault, name):
    """Each life of a node, and when on its clock the fault was surely in force."""
    start, end = fault["window"]["from"], fault["window"]["until"]
    for life in case.lives:
        if life.name == name and (offsets := case.pairing.offsets.get(life.machine)):
            yield life, start + offsets.around(start)[1] + SETTLING_NS, end + offsets.around(end)[0]


def faults_showed(case):
    """Each confirmed partition, client cut, kill, pause and power loss shows in the traffic"""
    faults = [fault for fault in confirmed(case) if fault["kind"] != "clock-jump"]
    broken = [fault["description"] for fault in faults if not showed(case, fault)]
    if case.passed:
        broken += [fault["description"] for fault in case.result["faults"] if not fault["confirmed"]]
    return len(faults), broken


def showed(case, fault):
    def during(name, times_of):
        spans = [(times_of(life), first, last) for life, first, last in windows(case, fault, name)]
        assert spans, f"{name} was not overheard"
        return any(bisect_left(times, last) > bisect_left(times, first) for times, first, last in spans)

    def heard(name, other):
        return during(name, lambda life: life.heard.get(other, []))

    def sent(name, other):
        return during(name, lambda life: life.sent.get(other, []))

    def spoke(name):
        return during(name, lambda life: life.spoke)

    if fault["kind"] == "partition":
        one, other = (side.split() for side in fault["description"].removeprefix("partition ").split("|"))
        cut = [pair for a in one for b in other for pair in ((a, b), (b, a))]
        return not any(heard(*pair) for pair in cut) and any(sent(*pair) for pair in cut)
    if fault["kind"] == "client-cut":
        return all(not heard(name, "clients") and spoke(name) for name in fault["nodes"])
    return not any(map(spoke, fault["nodes"]))


def idle_faults_are_blamed(case):
    """A run whose faults are undone as they begin is invalid for that reason"""
    if case.scenario.deserved != "invalid":
        return 0, []
    cuts = [fault for fault in case.result["faults"] if fault["kind"] in ("partition", "client-cut")]
    idle = [fault["description"] for fault in cuts if not fault["confirmed"]]
    reasons = [reason["why"] for reason in case.result["reasons"] if reason["verdict"] == "invalid"]
    is_blamed = any(f"{fault} was not confirmed" in why for fault in idle for why in reasons)
    return len(idle), [] if is_blamed else [case.result["reasons"]]


def clocks_jumped(case):
    """In each confirmed clock jump, the store tells a time that is wrong by just that much, on just those nodes"""
    if not any(life.readings for life in case.lives):
        return 0, []
    jumps = [fault for fault in confirmed(case) if fault["kind"] == "clock-jump"]
    return len(jumps), [fault["description"] for fault in jumps if not jumped(case, fault)]


def jumped(case, fault):
    sign, size = re.search(r"by ([+-])(.*)", fault["description"]).groups()
    by = sum(int(sign + count) * UNITS_NS[unit] for count, unit in re.findall(r"(\d+)([a-z]+)", size))

    def is_off(name, by):
        truths = [
            asked - ROUNDING_NS <= told - by <= answered
            for life, first, last in windows(case, fault, name)
            for asked, answered, told in life.readings
            if first < asked and answered < last
        ]
        return truths and all(truths)

    return all(is_off(life.name, by if life.name in fault["nodes"] else 0) for life in case.lives)


def store_came_back(case):
    """Behind a pass, the store acknowledged a write and answered a read between each fault and the next"""
    if not case.passed:
        return 0, []
    faults = sorted(confirmed(case), key=lambda fault: fault["window"]["from"])
    nexts = [fault["window"]["from"] for fault in faults[1:]] + [max(op["start"] for op in case.ops)]

    def served(heal, next_fault):
        ok = []
        for machine, offsets in case.pairing.offsets.items():
            first, last = heal + offsets.around(heal)[0], next_fault + offsets.around(next_fault)[1]
            there = (it for it in case.requests if it["machine"] == machine and it["outcome"] == "ok")
            ok += [request for request in there if first < request["start"] < last]
        return writers(ok).keys() - {None} and any(it["f"] in ("read", "dequeue") for it in ok)

    calms = zip(faults, nexts)
    return len(faults), [it["description"] for it, until in calms if not served(it["window"]["until"], until)]


PROMISES = [faults_showed, idle_faults_are_blamed, clocks_jumped, store_came_back]
