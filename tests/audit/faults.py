"""The promises that each fault took effect and that the store got over it, held against the wire."""

import json
import math
import re
from bisect import bisect, bisect_left
from itertools import groupby, product
from zlib import crc32

from models import READS, writers

#: What the kernel had already queued may still leave a node this long after a fault has begun.
SETTLING_NS = 100_000_000
#: A restarted store may be silent for this long.
STARTING_NS = 2_000_000_000
#: A write that waits for its timeout of 1 s, at each end of a store's limit.
RETRY_NS = 2_000_000_000
#: Redis tells the time in microseconds.
ROUNDING_NS = 1000
#: Redis is asked the time every 100 ms while it runs.
SURELY_READ_NS = 10**9
UNITS_NS = {"h": 3600 * 10**9, "m": 60 * 10**9, "s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
STOPS = {"kill", "pause", "power-loss", "crash-point", "wipe", "bit-flip", "truncate"}
CUTS = {"partition", "client-cut"}


def confirmed(case):
    return [fault for fault in case.result["faults"] if fault["confirmed"]] if case.is_whole else []


def windows(case, fault, name, settling=SETTLING_NS):
    """Each life of a node, and when on its clock the fault was surely in force."""
    start, end = fault["window"]["from"], fault["window"]["until"]
    for life in case.lives:
        if life.name == name and (offsets := case.pairing.offsets.get(life.machine)):
            yield life, start + offsets.around(start)[1] + settling, end + offsets.around(end)[0]


def length(fault):
    return fault["window"]["until"] - fault["window"]["from"]


def injected(case, kinds):
    """The faults of those kinds, even those that counted for nothing."""
    faults = case.result["faults"] + case.result["faults_not_reached"]
    return [it for it in faults if it["window"] and it["kind"] in kinds]


def overlapping(case, fault, kinds):
    """The other faults of those kinds that were in force with it."""
    others = (it for it in injected(case, kinds) if it is not fault)
    start, end = fault["window"]["from"], fault["window"]["until"]
    return [it for it in others if it["window"]["from"] < end and start < it["window"]["until"]]


def faults_showed(case):
    """Each confirmed fault that cuts a link or stops a node for over 100 ms shows in the traffic"""
    faults = [it for it in confirmed(case) if it["kind"] in STOPS | CUTS and length(it) > SETTLING_NS]
    broken = [fault["description"] for fault in faults if not showed(case, fault)]
    if case.passed:
        broken += [fault["description"] for fault in case.result["faults"] if not fault["confirmed"]]
    return len(faults), broken


def showed(case, fault):
    def during(name, times_of, settling):
        spans = [(times_of(life), first, last) for life, first, last in windows(case, fault, name, settling)]
        assert spans, f"{name} was not overheard"
        return any(bisect_left(times, last) > bisect_left(times, first) for times, first, last in spans)

    def heard(name, other, settling=SETTLING_NS):
        return during(name, lambda life: life.heard.get(other, []), settling)

    def sent(name, other, settling):
        return during(name, lambda life: life.sent.get(other, []), settling)

    def spoke(name, settling=SETTLING_NS):
        return during(name, lambda life: life.spoke, settling)

    def ran_alone(name):
        return any(spoke(name, since) and not heard(name, "clients", since) for since in (SETTLING_NS, 0))

    def told_the_time(name):
        """A Redis with no clients may send its peers nothing for a second, but it is asked the time on its loopback."""
        return during(name, lambda life: sorted(end for _, end, _ in life.readings), 0)

    def answered(name):
        spans = windows(case, fault, name)
        replies = ((request, first, last) for life, first, last in spans for request in life.requests)
        return any(first < it["start"] and (it["end"] or last) < last for it, first, last in replies)

    # Silence proves a cut only if something was sent, unless other faults prevented that. A cut may end
    # just after it has settled, so what was sent before that counts too, if the silence began as early.
    if fault["kind"] == "partition":
        cut = cut_links(fault["description"])
        dropped = (sent(a, b, since) and not heard(b, a, since) for a, b in cut for since in (SETTLING_NS, 0))
        return not any(heard(b, a) for a, b in cut) and (
            any(dropped) or all(was_silenced(case, fault, a) for a, _ in cut)
        )
    if fault["kind"] == "client-cut":
        return all(
            not heard(name, "clients") and (ran_alone(name) or told_the_time(name) or was_silenced(case, fault, name))
            for name in fault["nodes"]
        )
    return not any(answered(name) or spoke(name) for name in fault["nodes"])


def was_silenced(case, fault, name) -> bool:
    """Whether other faults kept that node's store stopped, starting or cut off from every peer.

    If one overlaps this fault, the store may have been free until this one settled, and for under 100 ms more.
    If none does, only a client cut is excused, and only if the store was starting throughout.
    """
    is_alone = not overlapping(case, fault, STOPS | CUTS)
    if is_alone and fault["kind"] != "client-cut":
        return False
    start, end = fault["window"]["from"] + SETTLING_NS, fault["window"]["until"]
    links = {(name, life.name) for life in case.lives if life.name != name}
    cuts = [it for it in injected(case, {"partition"}) if it is not fault]
    spans = [(it["window"]["from"], it["window"]["until"]) for it in cuts if links <= set(cut_links(it["description"]))]
    # A crash point that is not reached stops nothing.
    stops = [it for it in injected(case, STOPS) if it["confirmed"] or not is_alone and it["kind"] != "crash-point"]
    for stop in (it for it in stops if name in it["nodes"]):
        since = windows(case, {"window": stop["window"] | {"until": end}}, name)
        has_spoken = any(first < time < last for life, first, last in since for time in life.spoke)
        is_starting = stop["kind"] != "pause" and not has_spoken
        spans.append((stop["window"]["from"], stop["window"]["until"] + STARTING_NS * is_starting))
    spans, free = sorted(span for span in spans if span[0] < end and start < span[1]), 0
    for first, last in [*spans, (end, end)]:
        free, start = free + max(0, first - start), max(start, last)
    return bool(spans) and (free == 0 if is_alone else free < SETTLING_NS)


def cut_links(description: str) -> list[tuple[str, str]]:
    """Of `partition n1 | n2 n3`, or one way only of `partition n1 > n2`. Commas join several."""
    links = []
    for senders, sign, receivers in re.findall(r"((?:n\d+ )+)([|>])((?: n\d+)+)", description):
        links += product(senders.split(), receivers.split())
        links += product(receivers.split(), senders.split()) if sign == "|" else []
    assert links, f"no link is named in '{description}'"
    return links


def disks_failed(case):
    """While every node's syncs are slow or failing, no write is acknowledged sooner than a sync can end"""

    def writes(fault, name):
        for life, first, last in windows(case, fault, name):
            for it in life.requests:
                if it["outcome"] == "ok" and first < it["start"] and it["end"] < last and is_durable(it):
                    yield it["end"] - it["start"]

    def sync_time(fault):
        return abs(duration(fault)) if fault["kind"] == "slow-disk" else math.inf

    nodes = {life.name for life in case.lives}
    faults = [it for it in confirmed(case) if it["kind"] == "slow-disk" or it["description"].endswith("on every sync")]
    faults = [it for it in faults if set(it["nodes"]) == nodes]
    hasty = [it for it in faults if any(took < sync_time(it) for name in nodes for took in writes(it, name))]
    return len(faults), [fault["description"] for fault in hasty]


def is_durable(request) -> bool:
    """Whether the store must sync before it answers."""
    return request["f"] in ("write", "append", "enqueue", "send", "update") and "value" in request


def duration(fault) -> int:
    """Of `clock-jump of n2 by -2m 18s`, in nanoseconds."""
    sign, size = re.search(r" by ([+-]?)(.*)", fault["description"]).groups()
    return sum(int(sign + count) * UNITS_NS[unit] for count, unit in re.findall(r"(\d+)([a-z]+)", size))


def raft_group(key: str, nodes: int) -> int:
    """In the reference store."""
    return crc32(key.encode()) % nodes


def members_changed(case):
    """In each confirmed change of members, every Raft group was told to leave that node out, and then to take it back"""
    actions, size = [it for it in confirmed(case) if it["kind"] == "action"], len({life.name for life in case.lives})

    def all_were_told(out: int, first: int, last: int) -> bool:
        groups = set()
        for life in filter(lambda life: life.memberships, case.lives):
            offsets = case.pairing.offsets[life.machine]
            since, until = first + offsets.around(first)[0], last + offsets.around(last)[1]
            keys = [key for time, key, node in life.memberships if node == out and since <= time <= until]
            groups |= {raft_group(key, size) for key in keys}
        return len(groups) == size

    def happened(fault) -> bool:
        start, end = fault["window"]["from"], fault["window"]["until"]
        next_episode = min([time for time in beginnings(case) if time > start] + [max(op["start"] for op in case.ops)])
        return all_were_told(int(fault["nodes"][0][1:]), start, end) and all_were_told(0, start, next_episode)

    return len(actions), [fault["description"] for fault in actions if not happened(fault)]


def idle_faults_are_blamed(case):
    """A run whose faults are undone as they begin is invalid for that reason"""
    if "disarm" not in case.scenario.strikes:
        return 0, []
    cuts = [fault for fault in case.result["faults"] if fault["kind"] in CUTS]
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
    by = duration(fault)
    stopped = {name for stop in overlapping(case, fault, STOPS) for name in stop["nodes"]}

    def is_off(name, by):
        truths = [
            asked - ROUNDING_NS <= told - by <= answered
            for life, first, last in windows(case, fault, name)
            for asked, answered, told in life.readings
            if first < asked and answered < last
        ]
        return all(truths) and (truths or name in stopped or length(fault) < SURELY_READ_NS)

    return all(is_off(life.name, by if life.name in fault["nodes"] else 0) for life in case.lives)


def store_came_back(case):
    """Behind a pass, the store acknowledged a write and answered a read between each episode and the next"""
    if not case.passed:
        return 0, []
    episodes = episodes_of(case)
    heals = [max(window["until"] for window in episode) for episode in episodes]
    nexts = [episode[0]["from"] for episode in episodes[1:]] + [max(op["start"] for op in case.ops)]

    def served(heal, next_fault):
        ok = []
        for machine, offsets in case.pairing.offsets.items():
            first, last = heal + offsets.around(heal)[0], next_fault + offsets.around(next_fault)[1]
            there = (it for it in case.requests if it["machine"] == machine and it["outcome"] == "ok")
            ok += [request for request in there if first < request["start"] < last]
        return writers(ok).keys() - {None} and any(it["f"] in READS for it in ok)

    return len(heals), [f"healed at {heal}" for heal, until in zip(heals, nexts) if not served(heal, until)]


def beginnings(case) -> list[int]:
    journal = json.loads((case.folder / "facts.json").read_text())["journal"]
    return [episode["began"] for episode in journal["episodes"]]


def episodes_of(case):
    """For each episode, in order, the windows of its confirmed faults."""
    began = beginnings(case)
    spans = sorted((fault["window"] for fault in confirmed(case)), key=lambda window: window["from"])
    return [list(its) for _, its in groupby(spans, lambda window: bisect(began, window["from"]))]


def crashes_are_named(case):
    """The store failures are the crashes that the audit caused, and a faulty store's refusals that the capture shows"""
    caused = [("crash", ["n1"])] * case.scenario.strikes.count("crash_store")
    failures = [it for it in case.result["store_failures"] if not stopped_writing(case, it)]
    return 1, [] if [(it["kind"], it["nodes"]) for it in failures] == caused else [failures or "none"]


def stopped_writing(case, failure) -> bool:
    """Whether a store with `ack-before-fsync` lost power, and then refused every write for the Raft group of the
    failure's key, for all of `store.ready.heal` and with no fault in force."""
    key = failure["kind"] == "no-recovery" and re.search(r"no write of (k\d+) succeeded", failure["evidence"])
    if not key or not case.scenario.may_stop_writing:
        return False
    if not any(it["window"]["from"] < failure["during"]["from"] for it in injected(case, {"power-loss"})):
        return False
    wait, limit = {"window": failure["during"]}, case.scenario.recovery_limit_ns()
    last_limit = {"window": wait["window"] | {"from": wait["window"]["until"] - limit}}
    kinds = {it["kind"] for it in case.result["faults"] + case.result["faults_not_reached"]}
    if length(wait) < limit or overlapping(case, last_limit, kinds):
        return False
    nodes = {life.name for life in case.lives}
    writes = [
        (request["start"] - first, request["outcome"])
        for name in nodes
        for life, first, last in windows(case, wait, name)
        for request in life.requests
        if request["f"] not in READS and first < request["start"] < last
        if raft_group(request["key"], len(nodes)) == raft_group(key[1], len(nodes))
    ]
    times = [time for time, _ in writes]
    lasted = max(times, default=0) - min(times, default=0)
    return lasted >= limit - RETRY_NS and all(outcome != "ok" for _, outcome in writes)


PROMISES = [
    faults_showed,
    disks_failed,
    members_changed,
    idle_faults_are_blamed,
    clocks_jumped,
    store_came_back,
    crashes_are_named,
]
