"""Audits Faultline from outside: see journal/audit.md. It needs root, and shares no code with the tester."""

import argparse
import signal
import sys
import tempfile
import threading
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from shutil import rmtree

import damage
import files
import forgeries
import promises
import puzzles
import scenarios
from tap import Tap

#: These are slow, and one run of each verdict is enough.
ORDEALS = [damage.any_recorder_can_be_lost, damage.is_never_hidden, forgeries.are_caught]
TRIED = ("kills", "stale")
SHOWN = 12


@dataclass
class Programs:
    faultline: Path
    verify: Path
    porcupine: Path


def hold(case, checks):
    return {check.__doc__: check(case) for check in checks}


def play(scenario, programs, scratch):
    folder = scratch / scenario.name
    scenario.play(programs, folder)
    case = promises.Case.load(
        programs, folder / "run", folder / "wire", scenario.deserved, scenario.loses_every_copy
    )
    return hold(case, promises.ALL + (ORDEALS if scenario.name in TRIED else []))


def read_files(programs, scratch):
    checks = [
        files.files_get_their_verdicts,
        files.tampering_is_refused,
        puzzles.small_keys_are_judged_rightly,
    ]
    return {check.__doc__: check(programs, scratch) for check in checks}


def report(columns):
    """Prints a row for each promise and a column for each run. Returns whether all held."""
    rows = list(dict.fromkeys(promise for findings in columns.values() for promise in findings))
    print("| Promise | " + " | ".join(columns) + " |\n|" + " --- |" * (len(columns) + 1))
    objections = []
    for promise in rows:
        cells = []
        for name, findings in columns.items():
            checked, broken = findings.get(promise, (0, []))
            cells.append(
                f"**{len(broken):,} of {checked:,} BROKEN**" if broken else f"{checked:,}" if checked else ""
            )
            objections += [f"{name}: {promise}: {example}" for example in broken[:SHOWN]]
        print(f"| {promise} | " + " | ".join(cells) + " |")
    print("", *objections or ["Every promise held. A figure is how many things were checked."], sep="\n")
    return not objections


def here(arguments, programs):
    scratch = Path(tempfile.mkdtemp(prefix="faultline-audit-"))
    print(f"working in {scratch}, which is kept if anything is found", file=sys.stderr)
    parts = {scenario.name: (play, scenario) for scenario in scenarios.ALL} | {"files": (read_files,)}
    with ProcessPoolExecutor(arguments.jobs) as pool:
        played = {name: pool.submit(*parts[name], programs, scratch) for name in arguments.only or parts}
    ending = "The run ends, and can be audited"
    held = report(
        {
            name: {ending: (1, [repr(it.exception())])} if it.exception() else it.result()
            for name, it in played.items()
        }
    )
    if held:
        rmtree(scratch)
    return held


def tap(arguments, _):
    stop, tap = threading.Event(), Tap(arguments.agent, arguments.out)
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    while not stop.wait(0.2):
        tap.attach()
    tap.close()
    return True


def judge(arguments, programs):
    case = promises.Case.load(programs, arguments.run, arguments.captures, arguments.deserved)
    return report({arguments.run.name: hold(case, promises.ALL)})


def main():
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    parser.add_argument(
        "--programs", type=Path, default="target/debug", help="where faultline and porcupine are"
    )
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("here", help="the whole audit, on this machine")
    command.add_argument("--jobs", type=int, default=5)
    command.add_argument("only", nargs="*", help="scenarios to play, if not all")
    command.set_defaults(act=here)

    command = commands.add_parser("tap", help="on each machine of a real fleet: capture until SIGTERM")
    command.add_argument("agent", type=int, help="the agent's process id")
    command.add_argument("out", type=Path)
    command.set_defaults(act=tap)

    command = commands.add_parser("judge", help="hold a run of audit/plan.toml against what the taps left")
    command.add_argument("run", type=Path)
    command.add_argument("captures", type=Path)
    command.add_argument("--deserved", default="pass", choices=promises.EXITS)
    command.set_defaults(act=judge)

    arguments = parser.parse_args()
    programs = Programs(
        *(arguments.programs.resolve() / name for name in ("faultline", "faultline-verify", "porcupine"))
    )
    sys.exit(0 if arguments.act(arguments, programs) else 1)


if __name__ == "__main__":
    main()
