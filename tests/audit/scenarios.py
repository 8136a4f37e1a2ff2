"""The runs that are audited. In each, the plan's faults fall on the store while these fall on the tester."""

import contextlib
import json
import os
import re
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

import damage
import forgeries
from sabotage import PATIENCE_S, Saboteur
from tap import tapping

OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
#: Only one loss at a time is promised to be survived, so the tester gets this long once every post is filled.
RESPITE_S = 2.5
#: Waiting for a respite must not put a strike off until there is no load for it to disturb.
AFTER_LOAD = re.compile(r"^(healing|final reads|checking|saving) ·", re.MULTILINE)
#: The search for a queue's missing messages outlasts any forward clock jump, so its time is not held against the run.
SEARCHING = re.compile(r"^final reads .* missing messages? \(gives up in .*\n\Z", re.MULTILINE)
LONGEST_SEARCH_S = 600


@dataclass
class Scenario:
    name: str
    #: The verdict that the store and the losses call for.
    deserved: str
    #: Each is a method of `Saboteur` and a kind of role.
    strikes: str
    #: For the plan, as in `bug=none model=append`.
    variables: str = ""
    plan: str = "refstore"
    #: Lines to add to the plan.
    settings: str = ""
    on_fleet: bool = False
    loses_every_copy: bool = False
    #: Whether the store's bug can also leave it unable to write. See journal/audit.md.
    may_stop_writing: bool = False
    #: Slow checks, which one run of each sort is enough for.
    ordeals: tuple = ()

    def text(self) -> str:
        return Path(__file__).with_name(f"{self.plan}.toml").read_text() + self.settings

    def recovery_limit_ns(self) -> int:
        """The plan's `store.ready.heal`, or its default."""
        stated = re.search(r'^ready\.heal = "(\d+)s"', self.text(), re.MULTILINE)
        return (int(stated[1]) if stated else 30) * 10**9

    def arguments(self, on_fleet, folder):
        """Writes the plan into `folder`."""
        plan = folder / f"{self.name}.toml"
        plan.write_text(self.text())
        variables = self.variables.split() + (["size=3"] if on_fleet else [])
        return [
            plan,
            "--seed=1",
            *(f"--var={it}" for it in variables),
        ]

    def play(self, programs, folder):
        """Leaves the run in `folder/run` and what was seen in `folder/wire`."""
        folder.mkdir(parents=True)
        with contextlib.ExitStack() as stack:
            log = stack.enter_context(open(folder / "log", "w"))
            stack.enter_context(tapping(os.getpid(), folder / "wire", "here"))
            command = [programs.faultline, "run", *self.arguments(self.on_fleet, folder), "--out", folder / "run"]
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
                command += ["--fleet", fleet["fleet"], "--credentials", fleet["credentials"][0]]
            network = ["nsenter", f"--target={host.pid}", "--net"] if self.on_fleet else OWN_NETWORK
            run = stack.enter_context(running([*network, *command], stdout=log, stderr=log))
            saboteur = stack.enter_context(contextlib.closing(Saboteur(run.pid, folder / "run")))
            self.strike(run, saboteur, log)

    def strike(self, run, saboteur, log):
        """Returns when the run has ended."""
        deadline, logged = time.monotonic() + PATIENCE_S, Path(log.name).read_text

        def wait_until(holds, otherwise):
            while not holds():
                assert run.poll() is None and time.monotonic() < deadline, f"{otherwise}; see {log.name}"
                time.sleep(0.1)

        wait_until(lambda: "op/s" in logged(), "no load began")
        staff = saboteur.headcount()
        for strike, kind in map(str.split, self.strikes.split(",")):
            wait_until(lambda: saboteur.headcount() >= staff, "a post stayed vacant")
            time.sleep(RESPITE_S)
            assert not AFTER_LOAD.search(logged()), f"the load ended before '{strike} {kind}'; see {log.name}"
            print(f"audit: {strike} {kind}", file=log, flush=True)
            getattr(saboteur, strike)(kind)
        search_deadline = deadline + LONGEST_SEARCH_S
        while run.poll() is None:
            assert time.monotonic() < min(deadline, search_deadline), f"the run hangs; see {log.name}"
            time.sleep(1)
            deadline += bool(SEARCHING.search(logged()))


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
#: A driver is what holds a delivery, so the other models lose one in every way.
ASSORTED = "kill driver, wipe recorder, freeze driver, kill checker, cut driver, kill controller, kill clock"
OUTAGES = "crash_machine node, suspend_machine node, replace_machine node"
FORGED = (forgeries.are_caught,)
DAMAGED = (damage.any_recorder_can_be_lost, damage.is_never_hidden, *FORGED)
GAP = "kill driver, annihilate recorder"
MEMBERS = "kill nemesis, freeze driver, kill controller, freeze nemesis, kill driver, kill nemesis"
MACHINES = "destroy_machine driver, freeze_machine recorder, cut driver, freeze_machine driver, destroy_machine checker"
LOG = "consumer_groups = 1\ntransactions = true\nmessages_per_key = 2000\n"
#: A jump that the search draws may fall on a node that is down, and so never tells the time.
LONE_JUMP = """[[faults.scripts]]
name = "a jump on a node that is up"
steps = [{ at = "0s", until = "1500ms", fault.clock-jump = { nodes = "n2", by = "-10s" } }]
"""
GROUP_BUGS = {
    "log": "failover-truncates-log",
    "watch": "watch-splits-revision",
    "weak-reads": "session-forgets-writes",
    "transaction": "commit-skips-read-validation",
    "lock": "failover-expires-leases",
}


def of_groups(model: str, bug: str) -> list[Scenario]:
    """A correct store on a fleet, and a faulty one on one machine."""
    shared = {"plan": "groups", "settings": LOG if model == "log" else "", "ordeals": FORGED}
    return [
        Scenario(model, "pass", MACHINES, f"model={model}", on_fleet=True, **shared),
        Scenario(f"{model}-bug", "violation", ASSORTED, f"model={model} bug={bug}", **shared),
    ]


ALL = [
    Scenario("kills", "pass", KILLS, ordeals=DAMAGED),
    Scenario("all-kinds", "pass", KILLS, "kinds=all duration=60s home_keys=half", ordeals=FORGED),
    Scenario("ahead", "pass", KILLS, settings='record_ahead = "60ms"\n', ordeals=FORGED),
    Scenario("large-drivers", "pass", KILLS, "workers=400", ordeals=FORGED),
    Scenario("multiplex", "pass", ASSORTED, "multiplex=true", ordeals=FORGED),
    Scenario("crash", "store-failure", "crash_store node, kill nemesis, kill controller, kill driver"),
    Scenario("stale", "violation", KILLS, "bug=deposed-leader-reads", ordeals=DAMAGED),
    Scenario(
        "freezes",
        "pass",
        "freeze clock, freeze driver, freeze recorder, freeze controller, freeze nemesis, freeze clock",
        "duration=55s",
    ),
    Scenario(
        "cuts",
        "pass",
        "cut recorder, cut driver, cut clock, cut controller, cut nemesis, cut checker",
        "duration=55s",
    ),
    Scenario("gap", "incomplete", "kill driver, stall clock, annihilate recorder", loses_every_copy=True),
    Scenario(
        "machines",
        "pass",
        "destroy_machine recorder, freeze_machine driver, destroy_machine controller, destroy_machine clock, "
        "freeze_machine checker, destroy_machine driver",
        on_fleet=True,
    ),
    Scenario("outage", "pass", OUTAGES, "duration=75s", on_fleet=True),
    Scenario("queue-outage", "pass", OUTAGES, "duration=75s model=at-least-once-queue", on_fleet=True),
    Scenario("headless", "invalid", "behead controller"),
    Scenario("disarmed", "invalid", "kill nemesis, disarm agent"),
    Scenario(
        "lost",
        "violation",
        "freeze checker, freeze driver, cut controller, wipe recorder",
        "bug=ack-before-fsync",
        may_stop_writing=True,
    ),
    Scenario("diverged", "violation", "kill checker", plan="diverged", may_stop_writing=True, ordeals=FORGED),
    Scenario("lists", "pass", ASSORTED, "model=append", ordeals=FORGED),
    Scenario("fifo", "pass", ASSORTED, "model=fifo-queue", ordeals=FORGED),
    Scenario("reordered", "violation", ASSORTED, "model=fifo-queue bug=queue-reorders", ordeals=FORGED),
    Scenario("queues", "pass", ASSORTED, "model=at-least-once-queue", ordeals=FORGED),
    Scenario("undelivered", "violation", ASSORTED, "model=at-least-once-queue bug=queue-loses", ordeals=FORGED),
    Scenario(
        "queue-gap",
        "incomplete",
        GAP,
        "model=at-least-once-queue",
        loses_every_copy=True,
    ),
    Scenario("sick", "pass", "sicken_machine recorder, sicken_machine driver", on_fleet=True),
    Scenario("disks", "pass", ASSORTED, plan="disks", ordeals=FORGED),
    Scenario("members", "pass", MEMBERS, "kinds=action,partition,kill,pause", plan="disks", ordeals=FORGED),
    Scenario("revisions", "pass", ASSORTED, "revisions=true", ordeals=FORGED),
    Scenario("misnumbered", "violation", ASSORTED, "revisions=true bug=replay-counts-twice", ordeals=FORGED),
    *(it for model, bug in GROUP_BUGS.items() for it in of_groups(model, bug)),
    Scenario("log-gap", "incomplete", GAP, "model=log", plan="groups", loses_every_copy=True),
    Scenario("lock-gap", "incomplete", GAP, "model=lock", plan="groups", loses_every_copy=True),
    Scenario("redis", "pass", ASSORTED, plan="redis", ordeals=FORGED),
    Scenario("redis-jump", "pass", ASSORTED, plan="redis", settings=LONE_JUMP, ordeals=FORGED),
    Scenario("redis-fifo", "pass", ASSORTED, "model=fifo-queue", plan="redis"),
    Scenario(
        "failover",
        "violation",
        ASSORTED,
        "model=append quorum=2 kinds=partition hold=8s",
        plan="redis",
        ordeals=FORGED,
    ),
]
BY_NAME = {scenario.name: scenario for scenario in ALL}
