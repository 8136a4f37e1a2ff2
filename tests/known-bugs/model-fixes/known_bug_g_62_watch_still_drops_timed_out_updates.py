#!/usr/bin/env python3
"""Two cases of G-2 still pass: a timed-out update that only deletes, and any timed-out update with `compact = false`.

The store applies the update, and never delivers its events. In the control it drops timed-out puts, with compactions."""

import random

from groups import UNKNOWN, Groups
from lab import Run, finish, isolate, not_set_up, outcome

isolate()


def attempt(name, model, chance, is_chosen):
    class Silent(Groups):
        def serve(self, m, node):
            answer = super().serve(m, node)
            if m["f"] == "watch-update" and is_chosen(m["args"]) and random.random() < chance:
                self.events[m["key"]] = [it for it in self.events[m["key"]] if it["revision"] != self.revision]
                dropped.append(m)
                return UNKNOWN
            return answer

    dropped = []
    with Run(Silent, model=model, seconds=8, rate=500, keys=100, kinds="[]") as run:
        result = run.result()
        print(name, f"({len(dropped)} dropped):", outcome(result), flush=True)
        return result["verdict"], run.export()


def shown_deletes(ops):
    """Unknown deletes that alone explain why a read lacks a key which an acknowledged update had put."""

    def precedes(a, b):
        return a["outcome"] == "ok" and a["end"] + a["skew_ns"] < b["start"] - b["skew_ns"]

    shown = set()
    for read in (op for op in ops if op["f"] == "read" and op["outcome"] == "ok"):
        updates = [op for op in ops if op["key"] == read["key"] and op["f"] == "update" and not precedes(read, op)]
        for key in set(range(*read["args"]["keys"])) - {key for key, _ in read["reply"]["entries"]}:
            puts = [op for op in updates if key in op["args"].get("puts", []) and precedes(op, read)]
            deletes = [
                op
                for op in updates
                if key in op["args"].get("deletes", []) and not any(precedes(op, put) for put in puts)
            ]
            if puts and len(deletes) == 1 and deletes[0]["outcome"] == "unknown":
                shown.add((deletes[0]["worker"], deletes[0]["seq"]))
    return len(shown)


def only_puts(a):
    return not a.get("deletes") and a["puts"] != [32]


if attempt("control", '"watch"', 0.03, only_puts)[0] != "violation":
    not_set_up("the control is no violation")
of_deletes, ops = attempt("deletes", '"watch"', 0.5, lambda a: not a.get("puts"))
of_puts, _ = attempt("compact = false", '{ name = "watch", compact = false }', 0.03, only_puts)
shown = shown_deletes(ops)
finish(
    not (of_deletes == "pass" and shown) and of_puts != "pass",
    f"with {shown} undelivered deletes that reads showed: {of_deletes}; with undelivered puts and `compact = false`: {of_puts}",
)
