"""Compares a run's export and result with the true log. Each check names a promise of PROMISES.md."""

import bisect
import collections

from operations import WRITES, hi, lo, number
from truth import MS, OPS, S

from . import (
    check_commands,
    coverage,
    faults,
    incidents,
    limits,
    record,
    segments,
    settings,
    timing,
    verdict,
    witnesses,
)


class Score:
    """For each promise, how many things were checked and why any failed. `why` is a text, or makes one."""

    def __init__(self):
        self.checked, self.failures = collections.Counter(), collections.defaultdict(list)

    def __call__(self, promises, holds, why="", count=1):
        for promise in promises.split():
            self.checked[promise] += count
            if not holds:
                self.failures[promise].append(why() if callable(why) else why)
        return holds


class Run:
    """`case` is the scenario, `log` the true log, `ops` the export, and `result` the result."""

    def __init__(self, case, log, ops, result, code, score):
        self.case, self.log, self.ops, self.result, self.code, self.score = case, log, ops, result, code, score
        self.requests = [r for r in log["requests"] if r.get("f") in OPS]
        self.nodes = [f"n{index + 1}" for index in range(case["nodes"])]
        self.gaps = result["record"]["gaps"]
        self.whole = ops is not None and not self.gaps
        self.disruptions = log["disruptions"]
        by_value = {op["value"]: op for op in ops or [] if op["f"] in WRITES and "value" in op}
        by_revision = {op["store_revision"]: op for op in ops or [] if "store_revision" in op}

        def find(r):
            return (
                by_value.get(number(r["value"]))
                if r["f"] in WRITES
                else by_revision.get(r.get("fields", {}).get("store_revision"))
            )

        self.pairs = [(r, op) for r in self.requests if (op := find(r))]
        # The run's timeline jumps forward a little when a clock is replaced, so its offset is taken locally.
        # After a clock has broken the drift limit, even the narrowest interval of the export may be over 20 ms.
        answered = [(r, op) for r, op in self.pairs if op["outcome"] == "ok" and "answered" in r]
        narrowest = min((hi(op) - lo(op) for _, op in answered), default=0)
        widening = narrowest if narrowest >= 20 * MS else 0
        quick = sorted(
            (r["t"], (op["start"] + op["end"] - r["t"] - r["answered"]) // 2)
            for r, op in answered
            if hi(op) - lo(op) < widening + 20 * MS
        )
        self.offsets = [
            (part[0][0], sorted(o for _, o in part)[len(part) // 2])
            for part in (quick[i : i + 50] for i in range(0, len(quick), 50))
        ]
        self.slack = 30 * MS + widening + 2 * result["clock"]["max_skew_ns"]
        if self.offsets:
            self.slack += max(o for _, o in self.offsets) - min(o for _, o in self.offsets)
        self.passed = code == 0 or self.only_lost_an_adapter()

    def only_lost_an_adapter(self):
        """An adapter that ends during an operation rules out a pass, since a damaged reply may have ended it.

        If each reason of the result is the audit's own kill of that driver's adapter, and that left an operation
        unanswered, the run is held to all that a pass claims.
        """
        kills = [each for each in self.disruptions if each["what"].startswith("kill adapter")]
        killed = collections.Counter(kill["owner"] for kill in kills if self.was_waiting(kill["t"]))
        named = collections.Counter(
            "the adapter's program ended with exit status: 137" in each["why"] and each["why"].split()[0]
            for each in self.result["reasons"]
        )
        return bool(named) and named <= killed and not self.log["plants"] and self.result["verdict"] == "invalid"

    def was_waiting(self, killed):
        """Whether a request of about that time was never answered, or some request was never even read."""
        is_unanswered = any("answered" not in r and abs(r["t"] - killed) < 2 * S for r in self.requests)
        return is_unanswered or len(self.ops or []) > len(self.requests)

    def true(self, time):
        """A time of the run's timeline, by the true log's clock."""
        index = bisect.bisect(self.offsets, time, key=lambda each: each[0] + each[1])
        return time - self.offsets[max(0, index - 1)][1]

    def check(self):
        verdict.check(self)
        limits.check(self)
        settings.check(self)
        if self.case.get("refstore") or "model_table" in self.case or self.case.get("only_verdict"):
            return
        if self.ops is None or not self.offsets:
            self.score("P3", not self.passed, "a pass has no export, or no write")
            return
        for part in (record, timing, witnesses, faults, segments):
            part.check(self)
        if "checks." in self.case["store"]:
            check_commands.check(self)
        if self.passed:
            coverage.check(self)
            incidents.check(self)
