"""Hunts that use both engines, on stores that are wrong on only one. Neither engine's passes may stand for the other's."""

from collections.abc import Callable

from case import (
    FAILURE,
    INVALID,
    PASS,
    VIOLATION,
    Attempt,
    Bench,
    Case,
    Json,
    Outcome,
    Simulating,
    named,
    script,
    unless,
)
from disks import COLD_KEYS
from obligations import front

KILL_THE_PRIMARY = script((0, 0.3, 'kill = "n1"'), start=2)
#: A lost write shows as a stale read if its key had been written before.
KNOWN_LOSS = "".join(
    f'[[known_failures]]\nsignature = "register/{anomaly}"\nnote = "ticket"\n'
    for anomaly in ("lost-write", "stale-read")
)


def plan(modes: str, faults: str = KILL_THE_PRIMARY) -> str:
    return front(modes, faults=faults, workload=COLD_KEYS, seconds=6)


def mixed(text: str, *flags: str, says: Callable[[Json], bool] = lambda _: True) -> Attempt:
    """One run on each engine at a time. The result must show that both were used, and be as `says` expects."""

    def attempt(bench: Bench) -> Outcome:
        outcome = bench.start("hunt", text, "--for=40s", "--jobs=2", *flags)
        result = outcome.result
        simulation = result["simulation"]
        if not (simulation["runs"] or simulation["fell_short"] or simulation["problem"]):
            return Outcome("starved", {"error": "no simulated run ended in time"})
        is_mixed = simulation["runs"] < result["runs"]
        story = str({name: result[name] for name in ("runs", "findings", "leads", "problems")})
        return unless([] if is_mixed and says(result) else [story], outcome)

    return Simulating(attempt)


def only_in_simulation(result: Json) -> bool:
    found = [each["simulation"] for each in result["findings"]]
    return bool(found) and all(each and not each["recurred"] for each in found)


def only_in_real_runs(result: Json) -> bool:
    return all(each["engine"] == "real" and not each["simulation"] for each in result["findings"])


def on_both(result: Json) -> bool:
    return any(each["simulation"] and each["simulation"]["recurred"] for each in result["findings"])


def after_three_replays(result: Json) -> bool:
    return [(each["replays"], each["reproduced"]) for each in result["leads"]] == [(3, False)]


CASES = named("engines", [
    Case("control", PASS, mixed(plan(""))),
    Case("loses-writes-on-both", VIOLATION, mixed(plan("loses-tail"), says=on_both)),
    Case("loses-writes-in-real-runs", VIOLATION, mixed(plan("real:loses-tail"), says=only_in_real_runs)),
    Case("loses-writes-in-simulation", VIOLATION, mixed(plan("simulated:loses-tail"), says=only_in_simulation)),
    Case("never-returns-in-simulation", FAILURE, mixed(plan("simulated:never-returns"), says=only_in_simulation)),
    Case("crashes-with-no-fault-in-simulation", PASS, mixed(plan("simulated:panics"), says=after_three_replays)),
    Case("crashes-with-no-fault-on-both", FAILURE, mixed(plan("panics"))),
    Case("meets-a-kind-only-in-simulation", INVALID,
         mixed(plan("simulated:fsync", 'kinds = ["pause", "slow-disk"]\nhold = "500ms..1s"'))),
    Case("known-loss-and-a-real-crash", FAILURE,
         mixed(plan("simulated:loses-tail real:panics") + KNOWN_LOSS, "--allow-known")),
])  # fmt: skip
