"""A run that went on with a fresh cluster kept the clusters apart, and had cause to."""

import bisect
import collections
from typing import Any, NamedTuple

from operations import NEVER
from truth import MS


class Segment(NamedTuple):
    """One cluster's part of a run, in true time. `survivors` are the nodes that still ran at its last answer."""

    until: int
    healed: int
    survivors: set[str]


def of(run: Any) -> list[Segment]:
    founded, found = run.log["segments"], []
    heals = [run.true(fault["window"]["until"]) for fault in run.result["faults"] if fault["window"]]
    for since, until in zip(founded, [*founded[1:], NEVER]):
        last = max((t for r in run.requests for t, _ in r.get("applied", []) if t < until), default=since)
        alive = {each["node"] for each in run.log["incarnations"] if each["t"] < last < (each["ended"] or NEVER)}
        healed = max((t for t in heals if t < until), default=run.true(run.result["load"]["start"]))
        found.append(Segment(until, healed, alive if until < NEVER else set(run.nodes)))
    return found


def by_key(run: Any) -> dict[str, Segment]:
    """The segment in which the store first served each key. The last one has the keys that it never served."""
    segments = of(run)
    served = sorted(((t, r["key"]) for r in run.requests for t, _ in r.get("applied", [])), reverse=True)
    first = {key: segments[bisect.bisect(run.log["segments"], t) - 1] for t, key in served}
    return collections.defaultdict(lambda: segments[-1], first)


def check(run: Any) -> None:
    incarnations = run.log["incarnations"]
    for founded in run.log["segments"][1:]:
        has_cause = any(each["t"] < founded for each in run.disruptions)
        run.score(
            "D51 D57 D103", has_cause and bool(run.result.get("incidents")), "a cluster was founded for no incident"
        )
        old = [each for each in incarnations if each["t"] < founded - 100 * MS]
        alive = [each["node"] for each in old if (each["ended"] or NEVER) > founded + 100 * MS]
        run.score("D51 D57 D103", not alive, f"{alive} of the old cluster ran beside the fresh one")
    founders = [each for each in incarnations if each["founding"].lower() == "is true"]
    if len(run.log["segments"]) > 1:
        run.score("D57 D103", not any(each["synced"] for each in founders), "a founder had an old cluster's disk")
    if run.passed and "segments" in run.case:
        count = len(run.log["segments"])
        run.score("D103", count >= run.case["segments"], f"a harmed cluster earned the pass: {count} were founded")
