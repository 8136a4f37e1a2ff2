"""The disks and stacks that a failed run keeps. Taking them, or losing them later, must change no verdict."""

import shutil
import subprocess
from collections.abc import Iterator

from case import FAILURE, PASS, VIOLATION, Attempt, Bench, Case, Outcome, named, script, unless
from disks import COLD_KEYS
from obligations import front, struck

KILL_THE_PRIMARY = script((0, 0.3, 'kill = "n1"'), start=2)
#: Files that would make a careless copy hang, fill the host's disk or follow a link.
AWKWARD_FILES = (
    'init = ["sh", "-c", "cd /data; mkfifo pipe; ln -s /dev/zero zero; ln -s . loop; truncate -s 1T sparse"]'
)
KNOWN_CRASH = '[[known_failures]]\nsignature = "crash/sigabrt/e43df4b4"\nnote = "ticket"\n'


def plan(modes: str, limit: str = "64 MiB", store: str = "") -> str:
    text = front(modes, faults=KILL_THE_PRIMARY, workload=COLD_KEYS, store=store)
    return text.replace("[tester]", f'[tester]\nkeep_disks = "{limit}"')


def keeping(run: str | Attempt, disks: int, stacks: bool = False) -> Attempt:
    """The run must keep that many disks, and `faultline check` must not care what becomes of them."""

    def objections(bench: Bench, outcome: Outcome) -> Iterator[str]:
        folder = bench.folder / "run"
        archives, dumps = list(folder.glob("disks/*.tar.zst")), list(folder.glob("logs/*.stacks.txt"))
        if (len(archives), bool(dumps)) != (disks, stacks):
            yield f"the run is {outcome.verdict}, and kept {archives} and {dumps}"
        for archive in archives:
            listed = subprocess.run(["tar", "-tf", archive], capture_output=True, text=True)
            if listed.returncode or ".wal" not in listed.stdout:
                yield f"{archive.name} lacks the store's log: {listed.stdout} {listed.stderr}"
        for path in archives + dumps:
            path.write_text("panic: damaged later")
        damaged = bench.command("check", "run").verdict
        shutil.rmtree(folder / "disks", ignore_errors=True)
        if {damaged, bench.command("check", "run").verdict} != {outcome.result["verdict"]}:
            yield "its check depends on the evidence"

    def attempt(bench: Bench) -> Outcome:
        outcome = bench.run(run) if isinstance(run, str) else run(bench)
        return unless(objections(bench, outcome), outcome)

    return attempt


CASES = named("evidence", [
    Case("control", PASS, keeping(plan(""), disks=0)),
    Case("lost-writes", VIOLATION, keeping(plan("loses-tail"), disks=3)),
    Case("lost-writes-and-none-kept", VIOLATION, keeping(plan("loses-tail", "0 B"), disks=0)),
    Case("lost-writes-and-awkward-files", VIOLATION, keeping(plan("loses-tail", store=AWKWARD_FILES), disks=3)),
    Case("lost-writes-and-a-lost-nemesis", VIOLATION, keeping(struck(plan("loses-tail"), 3, "nemesis"), disks=3)),
    Case("hang", FAILURE, keeping(plan("never-returns"), disks=3, stacks=True)),
    Case("known-crash-costs-no-pass", PASS,
         keeping(lambda bench: bench.run(plan("panics", store=AWKWARD_FILES) + KNOWN_CRASH, "--allow-known"), disks=3)),
])  # fmt: skip
