"""The runs that are audited. In each, the plan's faults fall on the store while these fall on the tester."""

import contextlib
import json
import re
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from sabotage import Saboteur
from tap import Tap

PLAN = Path(__file__).with_name("plan.toml")
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
#: Only one loss at a time is promised to be survived, so the tester gets this long once every post is filled.
RESPITE_S = 2.5
PATIENCE_S = 200
#: Waiting for a respite must not put a strike off until there is no load for it to disturb.
AFTER_LOAD = re.compile(r"^(healing|final reads|judging|filing) ·", re.MULTILINE)


@dataclass
class Scenario:
    name: str
    deserved: str
    #: Each is a method of `Saboteur` and a kind of role.
    strikes: str
    bug: str = "none"
    on_fleet: bool = False
    loses_every_copy: bool = False

    def play(self, programs, folder):
        """Leaves the run in `folder/run` and what was seen in `folder/wire`."""
        folder.mkdir(parents=True)
        with contextlib.ExitStack() as stack:
            log = stack.enter_context(open(folder / "log", "w"))
            command = [
                programs.faultline,
                "run",
                PLAN,
                "--seed=1",
                f"--var=bug={self.bug}",
                "--out",
                folder / "run",
            ]
            if self.on_fleet:
                up = [
                    *OWN_NETWORK,
                    programs.faultline,
                    "--json",
                    "fleet",
                    "up",
                    folder / "fleet",
                    "--machines=13",
                ]
                host = stack.enter_context(running(up, stdout=subprocess.PIPE, stderr=log, text=True))
                fleet = read_object(host.stdout)
                command += [
                    "--var=size=3",
                    "--fleet",
                    fleet["fleet"],
                    "--credentials",
                    fleet["credentials"][0],
                ]
                run = stack.enter_context(
                    running(["nsenter", f"-t{host.pid}", "--net", *command], stdout=log, stderr=log)
                )
            else:
                host = run = stack.enter_context(running([*OWN_NETWORK, *command], stdout=log, stderr=log))
            tap = Tap(host.pid, folder / "wire")
            stack.callback(tap.close)
            deadline = time.monotonic() + PATIENCE_S
            while "op/s" not in (folder / "log").read_text():
                assert run.poll() is None and time.monotonic() < deadline, f"no load began; see {folder}/log"
                tap.attach()
                time.sleep(0.1)
            saboteur = Saboteur(host.pid, folder / "run")
            staff = saboteur.headcount()
            for strike, kind in map(str.split, self.strikes.split(",")):
                while not saboteur.headcount() >= staff:
                    assert run.poll() is None and time.monotonic() < deadline, (
                        f"a post stayed vacant; see {folder}/log"
                    )
                    time.sleep(0.1)
                time.sleep(RESPITE_S)
                assert not AFTER_LOAD.search((folder / "log").read_text()), (
                    f"the load ended before '{strike} {kind}'; see {folder}/log"
                )
                print(f"audit: {strike} {kind}", file=log, flush=True)
                getattr(saboteur, strike)(kind)
            run.wait(deadline - time.monotonic())


@contextlib.contextmanager
def running(command, **streams):
    process = subprocess.Popen(command, stdin=subprocess.DEVNULL, **streams)
    try:
        yield process
    finally:
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(15)
        process.kill()


def read_object(stream):
    text = ""
    for line in stream:
        text += line
        with contextlib.suppress(json.JSONDecodeError):
            return json.loads(text)
    raise RuntimeError("the fleet did not come up")


KILLS = (
    "kill recorder, kill driver, kill clock, wipe recorder, kill checker, kill controller, kill nemesis, "
    "kill clock, stall driver, kill controller, kill recorder, kill driver"
)
ALL = [
    Scenario("kills", "pass", KILLS),
    Scenario("stale", "violation", KILLS, bug="deposed-leader-reads"),
    Scenario(
        "freezes",
        "pass",
        "freeze clock, freeze driver, freeze recorder, freeze controller, freeze nemesis, freeze clock",
    ),
    Scenario("cuts", "pass", "cut recorder, cut driver, cut clock, cut controller, cut nemesis, cut checker"),
    Scenario("gap", "incomplete", "kill driver, stall clock, annihilate recorder", loses_every_copy=True),
    Scenario(
        "machines",
        "pass",
        "destroy_machine recorder, freeze_machine driver, destroy_machine controller, destroy_machine clock, "
        "freeze_machine checker, destroy_machine driver",
        on_fleet=True,
    ),
    Scenario("headless", "incomplete", "behead controller"),
    Scenario(
        "lost",
        "violation",
        "freeze checker, freeze driver, cut controller, wipe recorder",
        bug="ack-before-fsync",
    ),
]
