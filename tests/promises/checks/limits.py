"""Faults that ran side by side kept within what the plan tolerates."""

from typing import Any


def check(run: Any) -> None:
    """The scenario's `limits` give, for some kinds of fault, the most nodes that may have them at once."""
    faults = [fault for fault in run.result["faults"] if fault["confirmed"] and fault["window"]]
    for kinds, most in run.case["limits"].items():
        limited = [fault for fault in faults if fault["kind"] in kinds.split()]
        for fault in limited:
            time = fault["window"]["from"]
            together = [other for other in limited if other["window"]["from"] <= time < other["window"]["until"]]
            nodes = {node for other in together for node in other["nodes"]}
            why = f"at once, with a limit of {most}: {[other['description'] for other in together]}"
            run.score("D48 D97", len(nodes) <= most, why)
