"""Runs whose every process is killed at once, as by a power cut. `faultline check` must judge what their records hold."""

import signal
from concurrent.futures import ThreadPoolExecutor

from case import Attempt, Bench, Case, Outcome, named, script, toy
from obligations import EVENTUAL, KILL_N1, LOCK, LOG, await_load, command_of, descendants, front

CLEAN, DAMAGED = {"incomplete"}, {"incomplete violation"}
#: The run dies while n1 is down for the second time, so that its last fault has no end.
FAULTS = script(KILL_N1, start=2) + script((0, 30, 'kill = "n1"'), start=7).replace('"script"', '"last"')
#: No live checker confirms anything, so only the record can show the violation.
NO_CHECKER = "checker"


def killed(plan: str, frozen: str = "") -> Attempt:
    """The outcome's verdict is those of all its reasons, except `invalid`. Roles of the `frozen` kind never get to work."""

    def attempt(bench: Bench) -> Outcome:
        with ThreadPoolExecutor(1) as pool:
            run = pool.submit(bench.run, plan)
            for _ in await_load(bench, run, 9):
                for process in descendants(command_of(bench).pid):
                    if process.kind == frozen:
                        process.signal(signal.SIGSTOP)
            everything = [command := command_of(bench), *descendants(command.pid)]
            for number in (signal.SIGSTOP, signal.SIGKILL):
                for process in everything:
                    process.signal(number)
        result = bench.command("check", "run").result
        verdicts = {reason["verdict"] for reason in result["reasons"]} - {"invalid", "unknown"}
        return Outcome(" ".join(sorted(verdicts)), result)

    return attempt


def flawed(modes: str, model: str = "register", settings: str = "") -> Attempt:
    return killed(toy(modes, model, settings, faults=FAULTS, seconds=40), NO_CHECKER)


def during_a_long(kind: str) -> Attempt:
    """The damage begins at about 5 s, and n3 is under the fault from 1 s until the run dies."""
    faults = script((0, 30, f'{kind} = "n3"'), start=1)
    return killed(toy("corrupts-late", faults=faults, workload="leader_share = 1.0", seconds=40), NO_CHECKER)


def correct(model: str, settings: str = "", modes: str = "loses-replies applies-late") -> Case:
    return Case(f"control-{model}", CLEAN, killed(front(modes, model, settings, faults=FAULTS, seconds=40)))


CASES = named("killed", [
    Case("stale-reads", DAMAGED, flawed("stale-cache")),
    Case("lost-appends", DAMAGED, flawed("loses-tail", "append")),
    Case("duplicate-messages", DAMAGED, flawed("appends-twice", "log", LOG)),
    Case("stale-transactions", DAMAGED, flawed("lags", "transaction")),
    *(
        Case(f"damage-during-a-{kind}", DAMAGED, during_a_long(kind))
        for kind in ("pause", "kill", "power-loss", "client-cut")
    ),
    *map(correct, ("register", "fifo-queue", "at-least-once-queue", "watch", "transaction", "counter")),
    correct("log", LOG),
    correct("lock", LOCK),
    correct("eventual", EVENTUAL, "n3-repairs-when-idle"),
])  # fmt: skip
