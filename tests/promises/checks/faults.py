"""The faults in the result are those that the nodes went through."""

import bisect
import collections
import itertools
import re
from typing import Any

from operations import NEVER, hi, lo, node_of
from truth import MS, S


class Nodes:
    """What the nodes logged: when each ran, and when it sent the datagrams that each peer heard."""

    def __init__(self, incarnations):
        self.incarnations = incarnations
        self.signs = {
            node: sorted(
                t
                for incarnation in self.of(node)
                for t in incarnation["served"] + [b["t"] for b in incarnation["beats"]]
            )
            for node in sorted({incarnation["node"] for incarnation in incarnations})
        }
        self.heard = collections.defaultdict(list)
        for incarnation in incarnations:
            for beat in incarnation["beats"]:
                for peer, sent, _ in beat["heard"]:
                    self.heard[peer, incarnation["node"]].append(sent)
        for times in self.heard.values():
            times.sort()

    def of(self, node):
        return [incarnation for incarnation in self.incarnations if incarnation["node"] == node]

    def beats(self, node: str) -> list[dict]:
        return [beat for incarnation in self.of(node) for beat in incarnation["beats"]]


def between(times, a, b):
    return times[bisect.bisect(times, a) : bisect.bisect(times, b)]


def wrong_clock(beat):
    return beat["wall"] is not None and abs(beat["wall"]) > 400 * MS


def span(run, fault):
    return run.true(fault["window"]["from"]), run.true(fault["window"]["until"])


def hosts_were_disrupted(run):
    return any(b.get("hosts") for b in run.disruptions)


def check(run):
    nodes = Nodes(run.log["incarnations"])
    confirmed_faults_took_effect(run, nodes)
    restarts_are_listed(run, nodes)
    if "LINKS" in run.case["store"] and "kill" in run.case["faults"]:
        only_a_kill_tells_the_peers(run, nodes)
    if run.passed and not hosts_were_disrupted(run) and "final reads" in run.log["phases"]:
        faults_ended_before_the_final_reads(run, nodes)


def confirmed_faults_took_effect(run, nodes):
    score, result, margin = run.score, run.result, run.slack - 20 * MS
    for fault in (f for f in result["faults"] if f["confirmed"] and f["window"]):
        (a, b), kind, text = span(run, fault), fault["kind"], fault["description"]
        a, b = a + margin, b - margin
        if b - a < 10 * MS:
            continue
        if kind in ("kill", "pause", "power-loss"):
            for node in fault["nodes"]:
                score("P7 D44", not between(nodes.signs[node], a, b), f"{node} ran during {text}")
                before = [incarnation for incarnation in nodes.of(node) if incarnation["t"] < a]
                after = [incarnation for incarnation in nodes.of(node) if incarnation["t"] > a]
                if kind != "pause":
                    score(
                        "P7 D44",
                        not before or not between(sorted(x["t"] for x in before[-1]["beats"]), a, NEVER),
                        f"{node} outlived {text}",
                    )
                # Only a plan with no other disk fault drops everything that was not synced.
                if (
                    kind == "power-loss"
                    and run.case["faults"] != "all"
                    and before
                    and after
                    and len(before[-1]["beats"]) > 20
                    and after[0]["synced"]
                ):
                    score(
                        "P7 D47",
                        after[0]["unsynced"] < before[-1]["beats"][-1]["counter"],
                        f"{node} kept what it had not synced in {text}",
                    )
        elif kind == "partition":
            for cut in text[len("partition ") :].split(", "):
                left, sign, right = re.fullmatch(r"(.*) ([|>]) (.*)", cut).groups()
                for x, y in itertools.product(left.split(), right.split()):
                    for pair in [(x, y), (y, x)][: 1 + (sign == "|")]:
                        score("P7 D45", not crossed(run, nodes, pair, a, b), f"{pair} crossed {text}")
        elif kind == "link-hold" and "connection" not in text:
            datagrams_were_held(run, nodes, text, a, b)
        elif kind == "half-open":
            peers_learned_at_the_heal(run, nodes, fault, a, b)
        elif kind == "cpu-starvation":
            nodes_were_starved(run, nodes, fault, a, b)
        elif kind == "client-cut":
            for r in run.requests:
                if a < r["t"] < b and node_of(r) in fault["nodes"]:
                    score("P7 D45", not any(t < b for t, _ in r.get("applied", [])), f"{r} crossed {text}")
        elif kind == "clock-jump":
            for beat in (
                x
                for node in fault["nodes"]
                for incarnation in nodes.of(node)
                for x in incarnation["beats"]
                if a < x["t"] < b and x["wall"]
            ):
                score("P7 D46", wrong_clock(beat), f"a clock was right during {text}")
        if run.passed and run.case.get("survives"):
            was_open = (
                run.true(lo(op)) - run.slack <= b + margin and run.true(hi(op)) + run.slack >= a - margin
                for op in run.ops
            )
            score("D28", any(was_open), f"no request during {text}")


def crossed(run: Any, nodes: Nodes, pair: tuple[str, str], a: int, b: int) -> bool:
    """Whether a datagram of that time was heard. On a link with a delay, one may rightly arrive after the heal."""
    if "delay" not in run.case:
        return bool(between(nodes.heard[pair], a, b))
    heard = (each for beat in nodes.beats(pair[1]) for each in beat["heard"])
    return any(peer == pair[0] and a < sent < arrived < b for peer, sent, arrived in heard)


def datagrams_were_held(run: Any, nodes: Nodes, text: str, a: int, b: int) -> None:
    """None arrives before the heal. If no other kind of fault can have dropped them, all arrive after it."""
    left, sign, right = re.split(r" ([|>]) ", text.removeprefix("link-hold "))
    for x, y in itertools.product(left.split(), right.split()):
        for sender, receiver in [(x, y), (y, x)][: 1 + (sign == "|")]:
            heard = [each for beat in nodes.beats(receiver) for each in beat["heard"]]
            arrivals = [at for peer, sent, at in heard if peer == sender and a < sent < b]
            run.score("P7 D89", all(at > b for at in arrivals), f"{sender} reached {receiver} during {text}")
            if run.case["faults"] == ["link-hold"] and not run.disruptions:
                sent = sum(a < beat["t"] < b for beat in nodes.beats(sender))
                run.score("D89", len(arrivals) >= sent - 1, f"{len(arrivals)} of {sent} datagrams outlasted {text}")


def peers_learned_at_the_heal(run: Any, nodes: Nodes, fault: dict, a: int, b: int) -> None:
    if run.case["faults"] != ["half-open"]:
        return
    for peer in set(nodes.signs) - set(fault["nodes"]):
        ends = [h["t"] for each in nodes.of(peer) for h in each.get("hangups", []) if h["peer"] in fault["nodes"]]
        first = min((t for t in ends if t > a), default=NEVER)
        run.score("P7 D90", b < first < b + S, f"{peer} saw the end {first - b} ns after {fault['description']}")


def nodes_were_starved(run: Any, nodes: Nodes, fault: dict, a: int, b: int) -> None:
    """One node spins, so its CPU time shows how long it was let run. The longest cycle adds up to 40 ms."""
    if "SPINS" not in run.case["store"]:
        return
    share = int(fault["description"].split()[-1].rstrip("%")) / 100
    for node in fault["nodes"]:
        used = [beat["cpu"] for beat in nodes.beats(node) if a < beat["t"] < b] or [0]
        spent = used[-1] - used[0]
        run.score("P7 D91", spent < 2 * share * (b - a) + 40 * MS, f"{spent} ns of CPU in {fault['description']}")


def only_a_kill_tells_the_peers(run: Any, nodes: Nodes) -> None:
    """The kills are the control: without them, nodes that saw no end of any connection would look right."""
    hangups = [each for incarnation in nodes.incarnations for each in incarnation.get("hangups", [])]
    told = collections.defaultdict(list)
    for fault in (f for f in run.result["faults"] if f["confirmed"] and f["window"]):
        a, b = span(run, fault)
        for node in fault["nodes"]:
            last = max(each["t"] for each in nodes.of(node) if each["t"] < a)
            died = max(between(nodes.signs[node], last, a + run.slack), default=last)
            told[fault["kind"]].append([h for h in hangups if h["peer"] == node and died < h["t"] < b - run.slack])
    for seen in told["power-loss"]:
        run.score("D76", not seen, f"a peer saw a connection end at a power loss: {seen}")
    run.score("forged", any(told["kill"]), "no peer saw a connection end at a kill")


def restarts_are_listed(run, nodes):
    score, result, phases = run.score, run.result, run.log["phases"]
    listed = [
        (each, fault)
        for fault in result["faults"] + result["faults_not_reached"]
        for each in [fault] + fault["earlier_attempts"]
    ]
    damaged = set()
    for node in nodes.signs:
        for old, new in zip(nodes.of(node), nodes.of(node)[1:]):
            score("D51", not old["beats"] or old["beats"][-1]["t"] < new["t"], f"two copies of {node} ran at once")
            if any(old["t"] < founded - 100 * MS <= new["t"] for founded in run.log["segments"]) and not new["synced"]:
                continue  # The node of a fresh cluster, which `segments.py` checks.
            score(
                "D57" if hosts_were_disrupted(run) else "D51",
                new["founding"].lower() == "is false",
                f"{node} was told again to found the cluster",
            )
            synced = max((beat["counter"] for beat in old["beats"]), default=0)
            if result["verdict"] in ("pass", "violation", "store-failure"):
                damaged |= {node} if new["synced"] < synced else set()
                score(
                    "D47 D48",
                    new["synced"] >= synced or len(damaged) <= run.case.get("tolerates", 0),
                    f"{node} had synced {synced}, and started with {new['synced']}; damaged so far: {damaged}",
                )
            if run.passed and not hosts_were_disrupted(run) and not old["crashed"] and run.case["faults"] != "all":
                # A window begins once the fault has been probed, so it is in the node's downtime, and not at its start.
                ended = min(old["ended"], new["t"])  # The log may learn of an end late.
                named = any(
                    re.search(rf"(kill|power-loss) of .*{node}", each["description"])
                    and each["window"]
                    and span(run, each)[0] - run.slack < new["t"]
                    and ended < span(run, each)[1] + S
                    for each, _ in listed
                )
                said = any(node in each["nodes"] for each in result["unplanned"])
                score(
                    "D48",
                    named or said,
                    f"{node} was killed {(ended - phases['running']) / S:.2f} s into the load, and the result lists no such fault",
                )


def faults_ended_before_the_final_reads(run, nodes):
    score, phases = run.score, run.log["phases"]
    since = phases["final reads"] + 20 * MS
    for incarnation in nodes.incarnations:
        late = [beat for beat in incarnation["beats"] if beat["t"] > since]
        score(
            "D49",
            incarnation["t"] < since and not any(map(wrong_clock, late)),
            f"{incarnation['node']} had a fault during the final reads",
        )
        syncs = [beat["sync"] for beat in late if beat["sync"]]
        score(
            "D49",
            len(syncs) < 4 or min(syncs) < 20 * MS,
            f"{incarnation['node']} had a slow disk during the final reads",
        )
        delays = [at - sent for beat in late for _, sent, at in beat["heard"] if sent > since]
        score(
            "D49",
            len(delays) < 20 or min(delays) < (10 + run.case.get("delay", 0)) * MS,
            f"{incarnation['node']} had slow links during the final reads",
        )
    last = min(phases.get("checking", NEVER), run.requests and max(r["t"] for r in run.requests))
    for pair in itertools.permutations(nodes.signs, 2):
        score(
            "D49 D45",
            bool(between(nodes.heard[pair], since - 150 * MS, last + 150 * MS)),
            f"{pair} were still cut at the final reads",
        )
        sent = [
            b["t"]
            for incarnation in nodes.of(pair[0])
            for b in incarnation["beats"]
            if since < b["t"] < last - 100 * MS
        ]
        score(
            "D49",
            len(between(nodes.heard[pair], since, last - 100 * MS)) >= len(sent) - 2,
            f"{pair} lost packets during the final reads",
        )
