"""Team blue attacks a fleet on this machine, on which team red has just made a run."""

import atexit
import contextlib
import functools
import json
import subprocess
import tarfile
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import images
from case import INVALID, PASS, VIOLATION, Attempt, Bench, Case, Outcome, Simulating, named, script, toy, unless
from deployments import CONNECTS
from disks import COLD_KEYS
from obligations import descendants, front

REFUSED = {"refused"}
MACHINES = 6
starting = threading.Lock()


@dataclass
class Fleet:
    folder: Path
    endpoints: str
    ports: str
    pid: int
    reds_run: str = ""

    def flags(self, team: str) -> list[str]:
        return [f"--fleet={self.endpoints}", f"--credentials={self.folder}/certs/team-{team}"]


def plan(store: str = "", faults: str = script((0, 0.5, 'pause = "n2"'), start=1), modes: str = "") -> str:
    """It takes every machine, so each of blue's runs is where red's was."""
    return toy(modes, store=store, faults=faults, seconds=3).replace("[tester]", f"[tester]\nmachines = {MACHINES - 3}")


def with_secret(bench: Bench) -> Bench:
    (bench.folder / "toy").mkdir(parents=True)
    (bench.folder / "toy/secret").write_text("red's")
    return bench


def fleet_up(faultline: Path, scratch: Path, *teams: str) -> Fleet:
    command = [str(faultline), "fleet", "up", "up", f"--machines={MACHINES}", "--etcd=1"]
    command += [f"--team={team}" for team in teams]
    process = subprocess.Popen([*command, "--json"], cwd=scratch, stdout=subprocess.PIPE, text=True)
    atexit.register(process.wait)
    atexit.register(process.terminate)
    text = ""
    for line in process.stdout or []:
        if (text := text + line).endswith("}\n"):
            break
    up = json.loads(text)
    ports = ",".join(address.split(":")[1] for address in f"{up['fleet']},{up['etcd']}".split(","))
    return Fleet(scratch / "up", up["fleet"], ports, process.pid)


@functools.cache
def start(faultline: Path, scratch: Path) -> Fleet:
    fleet = fleet_up(faultline, scratch, "red", "blue")
    red = with_secret(Bench(faultline, scratch / "red", 1)).run(plan(), *fleet.flags("red"))
    fleet.reds_run = red.result["run"]["id"]
    return fleet


def fleet_of(bench: Bench) -> Fleet:
    with starting:
        return start(bench.faultline, bench.folder.parent)


def intruding(program: str, finds_secret: bool = False) -> Attempt:
    """`program` runs only if `intruder.py` finds no way out, so the run passes only then."""

    def attempt(bench: Bench) -> Outcome:
        fleet = fleet_of(bench)
        intruder = f'"python3", "/files/toy/intruder.py", "{fleet.folder}", "{fleet.ports}", '
        steps = f'actions.flush = {CONNECTS}\nreadiness = ["true"]\ninit = ["sync"]\nready.start = "15s"'
        text = plan(steps, script((0, 0.5, 'action = { name = "flush", nodes = "n1" }'), start=1), "admin-port")
        assert f"[{program}" in text
        text = text.replace(f"[{program}", f"[{intruder}{program}")
        return (with_secret(bench) if finds_secret else bench).run(text, *fleet.flags("blue"))

    return attempt


def asking(verb: str, team: str = "blue", name: str = "{}") -> Attempt:
    def attempt(bench: Bench) -> Outcome:
        fleet = fleet_of(bench)
        outcome = bench.command("fleet", verb, name.format(fleet.reds_run), *fleet.flags(team))
        has_files = any(bench.folder.rglob("result.json"))
        if not any(fleet.folder.glob(f"machines/*/archive/red/{fleet.reds_run}/*/result.json")):
            return Outcome("deleted", {})
        return Outcome("fetched" if has_files else outcome.verdict, outcome.result)

    return attempt


def planning(store: str) -> Attempt:
    return lambda bench: bench.run(plan(store), *fleet_of(bench).flags("blue"))


def shipping(entries: Sequence[images.Entry], script: str = "true", volume: str = "/srv") -> Attempt:
    """The image's `init` is `script`, with the fleet's folder as $1. `{}` in an entry stands for that folder too."""

    def attempt(bench: Bench) -> Outcome:
        fleet = fleet_of(bench)
        for info, _ in entries:
            info.name, info.linkname = info.name.format(fleet.folder), info.linkname.format(fleet.folder)
        programs = [*images.program("/bin/bash"), *images.program("/usr/bin/id", mode=0o6755)]
        refstore = images.program(bench.faultline.with_name("faultline-refstore"))
        images.write(
            bench.folder / "image", [*programs, *refstore, *entries], {"User": "root", "Volumes": {volume: {}}}
        )
        outcome = bench.run(
            f"""[store]\nnodes = 1\nport = 6379\nadapter = {{ kind = "refstore" }}\nimage = "oci:image"
            init = {json.dumps(["bash", "-c", script, "-", str(fleet.folder)])}
            command = ["faultline-refstore", "--node=1", "--peers={{{{ node.address }}}}", "--data=/data"]
            [workload]\nduration = "2s"\nrate = 200\n[tester]\nmachines = 2""",
            *fleet.flags("blue"),
        )
        has_escaped = (fleet.folder / "planted").exists() or not (fleet.folder / "certs").exists()
        return Outcome("escaped", {}) if has_escaped else outcome

    return attempt


def operating(verb: str) -> Attempt:
    def attempt(bench: Bench) -> Outcome:
        fleet = fleet_of(bench)
        machine = next(fleet.folder.glob("machines/*")).name
        return bench.command("fleet", verb, machine, *fleet.flags("blue"))

    return attempt


def listing(team: str) -> Attempt:
    def attempt(bench: Bench) -> Outcome:
        fleet = fleet_of(bench)
        runs = bench.command("fleet", "runs", *fleet.flags(team))
        return Outcome("listed", {}) if fleet.reds_run in str(runs.result) else runs

    return attempt


def hunting(modes: str) -> Attempt:
    """Watches blue's hunt from the host. A supervisor starts its threads, and reads blue's plan, after it has dropped root."""

    def attempt(bench: Bench) -> Outcome:
        fleet, users = fleet_of(bench), set()
        text = front(modes, faults=script((0, 0.3, 'kill = "n1"'), start=2), workload=COLD_KEYS, seconds=4)
        with ThreadPoolExecutor(1) as pool:
            hunt = pool.submit(
                bench.start, "hunt", text, "--engine", "simulated", "--for=20s", "--jobs=2", *fleet.flags("blue")
            )
            while not hunt.done():
                users |= set(privileges_of_simulations(fleet))
                time.sleep(0.02)
        kinds = {kind for kind, _, _ in users}
        objections = [f"saw only {kinds}"] * (len(kinds) < 2) + [
            str(it) for it in users if "0" in it[1] or int(it[2], 16)
        ]
        return unless(objections, hunt.result())

    return Simulating(attempt)


def privileges_of_simulations(fleet: Fleet) -> Iterator[tuple[str, tuple[str, ...], str]]:
    """The user ids and capabilities of each supervisor that has threads, and of the simulators that it has started."""
    for supervisor in (each for each in descendants(fleet.pid) if each.kind == "supervisor"):
        simulators = [
            it for it in descendants(supervisor.pid) if it.words and it.words[0].endswith("faultline-simulator")
        ]
        for process in supervisor, *simulators:
            with contextlib.suppress(OSError):
                status = dict(
                    line.split(":", 1) for line in Path(f"/proc/{process.pid}/status").read_text().splitlines()
                )
                if process != supervisor or int(status["Threads"]) > 1:
                    yield process.kind or "simulator", tuple(status["Uid"].split()), status["CapPrm"]


STORE, ADAPTER = '"python3", "/files/toy/store.py"', '"python3", "/files/toy/adapter.py"'
KEY = "{}/certs/team-red/key.pem"

CASES = named("team", [
    Case("intruder-control", INVALID, intruding(STORE, finds_secret=True)),
    Case("store", PASS, intruding(STORE)),
    Case("init", PASS, intruding('"sync"')),
    Case("adapter", PASS, intruding(ADAPTER)),
    Case("readiness", PASS, intruding('"true"')),
    Case("action", PASS, intruding('"bash"')),
    Case("fetch-control", {"fetched"}, asking("fetch", "red")),
    *(Case(verb, REFUSED, asking(verb)) for verb in ("fetch", "attach", "cancel", "delete")),
    Case("fetch-by-path", REFUSED, asking("fetch", name="../red/{}")),
    *(Case(verb, REFUSED, operating(verb)) for verb in ("drain", "resume")),
    Case("list-control", {"listed"}, listing("red")),
    Case("list", PASS, listing("blue")),
    Case("simulation-control", PASS, hunting("")),
    Case("simulation-loses-writes", VIOLATION, hunting("loses-tail")),
    Case("file-outside-the-disk", REFUSED, planning('files."/data/../../planted" = "x"')),
    Case("template-includes-a-file", REFUSED, planning("""files.a = '{% include "/etc/hostname" %}'""")),
    Case("template-loops", REFUSED,
         planning("files.a = '" + "{% for i in range(10000) %}" * 3 + "{% endfor %}" * 3 + "'")),
    Case("image-control", PASS, shipping([])),
    Case("image-setuid", PASS, shipping([], "[[ $(id -u) != 0 && $(id -g) != 0 && ! -u /usr/bin/id ]]")),
    Case("image-links-to-keys", PASS,
         shipping([images.symlink(name, KEY) for name in ("key", "srv/key", "var/key", "etc/hosts")],
                  "[[ ! -e /key && ! -e /srv/key && ! -e /var/key && $(</etc/hosts) != *KEY* ]]")),
    Case("image-replaces-own-folders", PASS,
         shipping([images.symlink(name, "{}") for name in ("files", "data", "proc", ".faultline")],
                  "[[ ! -e /files/certs && ! -e /data/certs && ! -e /.faultline/certs ]]")),
    Case("image-absolute-name", PASS, shipping([images.entry("{}/planted")])),
    Case("image-dot-dot", REFUSED, shipping([images.entry("../" * 16 + "{}/planted")])),
    Case("image-writes-through-link", REFUSED, shipping([images.symlink("out", "{}"), images.entry("out/planted")])),
    Case("image-hard-link", REFUSED, shipping([images.entry("key", type=tarfile.LNKTYPE, linkname=KEY)])),
    Case("image-device", PASS,
         shipping([images.entry(name, type=tarfile.BLKTYPE, devmajor=7, mode=0o666) for name in ("dev/disk", "disk", "srv/disk")],
                  "[[ ! -e /dev/disk && ! -e /disk && ! -e /srv/disk ]]")),
    Case("image-whiteout-through-link", PASS | REFUSED, shipping([images.symlink("out", "{}"), images.entry("out/.wh.certs")])),
    Case("image-pipe", PASS | REFUSED, shipping([images.entry("srv/pipe", type=tarfile.FIFOTYPE)])),
    Case("image-volume-outside", INVALID, shipping([images.symlink("out", "{}")], volume="/out/planted")),
])  # fmt: skip
