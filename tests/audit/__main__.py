"""Audits Faultline from outside: see docs/results/audit.md. It needs root, and shares no code with the tester."""

import argparse
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from shutil import rmtree
from traceback import format_exception

import faults
import files
import fleet
import puzzles
import record
import scenarios
import verdicts
from case import Case

#: Each takes a case, and returns how many things it looked at and those of them that break it.
PROMISES = record.PROMISES + faults.PROMISES + verdicts.PROMISES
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
    return hold(Case.load(programs, scenario, folder / "run", folder / "wire"), [*PROMISES, *scenario.ordeals])


def judge_run(folder, programs, collected):
    return hold(Case.load(programs, scenarios.BY_NAME[folder.stem], folder, collected), PROMISES)


def read_files(programs, scratch):
    checks = [
        files.files_get_their_verdicts,
        files.limits_are_owned_up_to,
        files.tampering_is_refused,
        puzzles.small_keys_are_judged_rightly,
    ]
    return {check.__doc__: check(programs, scratch) for check in checks}


def report(columns, is_whole):
    """Prints a row for each promise and a column for each run. Returns whether all held. The whole audit
    must also have put each to the test."""
    rows = list(dict.fromkeys(promise for findings in columns.values() for promise in findings))
    print("| Promise | " + " | ".join(columns) + " |\n|" + " --- |" * (len(columns) + 1))
    objections = []
    for promise in rows:
        cells = []
        for name, findings in columns.items():
            checked, broken = findings.get(promise, (0, []))
            cells.append(f"**{len(broken):,} of {checked:,} BROKEN**" if broken else f"{checked:,}" if checked else "")
            objections += [f"{name}: {promise}: {example}" for example in broken[:SHOWN]]
        print(f"| {promise} | " + " | ".join(cells) + " |")
        if is_whole and not any(cells):
            objections.append(f"no scenario gave anything to check: {promise}")
    print("", *objections or ["Every promise held. A figure is how many things were checked."], sep="\n")
    return not objections


def audit(parts, jobs, *common, is_whole=False):
    """Each part is a function and its first arguments, and gives a column of the report."""
    with ProcessPoolExecutor(jobs) as pool:
        futures = {name: pool.submit(*part, *common) for name, part in parts.items()}
        columns = {}
        for name, future in futures.items():
            error = future.exception()
            failure = error and {"The run ends, and can be audited": (1, ["".join(format_exception(error))])}
            columns[name] = failure or future.result()
            broken = [promise for promise, (_, examples) in columns[name].items() if examples]
            print(f"{name}: {'BROKEN: ' + '; '.join(broken) if broken else 'held'}", file=sys.stderr)
    return report(columns, is_whole)


def here(programs, jobs, only):
    """the whole audit, on this machine"""
    scratch = Path(tempfile.mkdtemp(prefix="faultline-audit-"))
    print(f"working in {scratch}, which is kept if anything is found", file=sys.stderr)
    parts = {scenario.name: (play, scenario) for scenario in scenarios.ALL} | {"files": (read_files,)}
    if not audit({name: parts[name] for name in only or parts}, jobs, programs, scratch, is_whole=not only):
        sys.exit(1)
    rmtree(scratch)


def judge(programs, collected):
    """hold each run that was collected from separate machines against their captures"""
    runs = {result.parent.name: (judge_run, result.parent) for result in sorted(collected.rglob("result.json"))}
    if not runs:
        sys.exit(f"there is no run under {collected}")
    if not audit(runs, None, programs, collected):
        sys.exit(1)


def path(text):
    return Path(text).resolve()


def programs_in(text):
    return Programs(*(path(text) / name for name in ("faultline", "faultline-verify", "porcupine")))


def main():
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(act, **positionals):
        parser = commands.add_parser(act.__name__, help=act.__doc__)
        for name, parse in positionals.items():
            parser.add_argument(name, type=parse)
        parser.set_defaults(act=act)
        return parser

    at_home = command(here), command(fleet.pack, kit=path), command(judge, collected=path)
    for each in at_home:
        each.add_argument("--programs", type=programs_in, default="target/debug", help="where they were built")
    at_home[0].add_argument("--jobs", type=int, default=6)
    at_home[0].add_argument("only", nargs="*", help="scenarios to play, if not all")
    command(fleet.etcd, kit=path, address=str, data=path)
    command(fleet.machine, kit=path, etcd=str, address=str, data=path, out=path)
    command(fleet.run, kit=path, agent=str, scenario=str, duration=str, testers=int, out=path)

    arguments = vars(parser.parse_args())
    arguments.pop("act")(**arguments)


if __name__ == "__main__":
    main()
