"""Clients on the Java library that lose a damaged value in each way that a JVM can. None may hide it behind a pass."""

import subprocess
from pathlib import Path

from case import INVALID, PASS, VIOLATION, Attempt, Bench, Case, Outcome, Simulating, named, simulated
from logged import compared
from obligations import front, struck

HERE = Path(__file__).parent
LIBRARY = HERE.parents[2] / "libraries/java/src"
JVM = '"java", "-Xlog:disable", "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"'


def plan(modes: str, at_damage: str = "prints") -> str:
    command = f'{JVM}, "-cp", "/files/toy/classes", "Toy", "{at_damage}"'
    return front(modes, seconds=12).replace('"python3", "/files/toy/adapter.py"', command)


def compiled(run: str | Attempt) -> Attempt:
    def attempt(bench: Bench) -> Outcome:
        classes = bench.folder / "toy/classes"
        subprocess.run(
            ["javac", "--release", "17", "-d", classes, "-sourcepath", LIBRARY, HERE / "Toy.java"], check=True
        )
        return bench.run(run) if isinstance(run, str) else run(bench)

    return attempt


CASES = named("java", [
    Case("control", PASS, compiled(compared(struck(plan("logs loses-replies"), 4, "driver", "recorder"), "register"))),
    Case("control-simulated", PASS, Simulating(compiled(compared(simulated(plan("logs loses-replies")), "register")))),
    Case("stale-reads", VIOLATION, compiled(plan("stale-cache"))),
    *(Case(f"{way}-at-damage", VIOLATION, compiled(plan("corrupts-late", way))) for way in ("prints", "is-late")),
    *(
        Case(f"{way}-at-damage", INVALID, compiled(plan("corrupts-late", way)), "damaged")
        for way in ("throws", "throws-in-a-future", "runs-out-of-memory", "exits", "hangs")
    ),
])  # fmt: skip
