"""Hunts on a fleet, while their machines fail. They use the reference store, and each has a scenario of its own."""

import json
import re
import shutil
import subprocess
import time
from collections.abc import Callable
from typing import Any

from commands import PLAN
from rig import FAULTLINE, VERIFY, Process, background, family, processes, tool

FLAG = "/etc/opt/buggy"
# A node has the bug if the flag exists as it starts.
HUNT_PLAN = (
    PLAN.replace(', "--bug={{ bug }}"', "").replace(
        "command = [", f'command = ["sh", "-c", \'exec "$@" $(test -e {FLAG} && echo --bug=corrupt-value)\', "sh", '
    )
    + "[tester]\nmachines = 2\n"
)


def wait(condition: Callable[[], Any], seconds: float = 90) -> Any:
    until = time.time() + seconds
    while not (found := condition()):
        assert time.time() < until, "the hunt never got that far"
        time.sleep(0.02)
    return found


def busy_machines() -> list[Process]:
    """The agents whose hunters have a cluster under load, the one with the oldest hunter first."""
    table = processes()
    machines = [p for p in table.values() if p.kind == "agent" and p.name]
    kinds = {p.pid: {each.kind: each.pid for each in family(p, table)} for p in machines}
    busy = [p for p in machines if {"hunter", "driver", "store"} <= kinds[p.pid].keys()]
    return sorted(busy, key=lambda p: kinds[p.pid]["hunter"])


class Hunt:
    def __init__(self, trial: Any, *flags: str) -> None:
        self.trial, self.rig, self.score, self.out = trial, trial.rig, trial.score, f"{trial.folder}/hunt"
        open(plan := f"{trial.folder}/hunt.toml", "w").write(HUNT_PLAN)
        self.start("hunt", plan, "--seed", str(trial.seed), "--engine", "real", "--rate", "150", *flags)
        hunter = wait(lambda: self.rig.roles("hunter"))[0]
        self.id = hunter.argv[hunter.argv.index("--hunt") + 1]

    def start(self, *arguments: str) -> None:
        shutil.rmtree(self.out, ignore_errors=True)
        argv = [FAULTLINE, "--json", *arguments, "--out", self.out, *self.rig.flags]
        self.command = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=open(f"{self.out}.log", "a"), text=True)

    def attach_anew(self) -> None:
        self.command.kill()
        self.command.wait()
        self.start("fleet", "attach", self.id)

    def disrupt(self, how: str, victims: list[Process], seconds: float) -> None:
        self.trial.disruptions += [dict(what=f"{how} {victim.name} {seconds}s", phase="a hunt") for victim in victims]
        for thread in [background(getattr(self.rig, how), victim, seconds) for victim in victims]:
            thread.join()

    def end(self) -> tuple[dict, int]:
        result = json.loads(self.command.communicate(timeout=300)[0])
        figures = "verdict verdicts lost starved preempted missing_machines episodes problems error".split()
        self.story = str({name: result[name] for name in figures if name in result})
        return result, self.command.returncode


def survives(trial: Any) -> None:
    """The first machine has the coordinator. The frozen one comes back with runs that were given up."""
    hunt = Hunt(trial, "--for", "100s", "--jobs", "3", "--keep-all")
    wait(lambda: len(busy_machines()) > 1)
    hunt.attach_anew()
    hunt.disrupt("reimage", reimaged := busy_machines()[:1], 5)
    hunt.disrupt("restart", trial.rig.roles("etcd")[:1], 3)
    hunt.disrupt("suspend", wait(busy_machines)[:1], 28)
    result, code = hunt.end()
    trial.score("D116 P12", set(result["verdicts"]) == {"pass"} and not result["problems"], hunt.story)
    is_owned_up = code == 4 and reimaged[0].name in result["missing_machines"]
    trial.score("D130", is_owned_up, f"a machine was wiped with a run that may have failed: {hunt.story}")
    trial.score("D118", result["lost"] + result["preempted"] >= 2, f"a lost run is not counted: {hunt.story}")
    listed = tool(FAULTLINE, "--json", "fleet", "runs", *trial.rig.flags).stdout
    archived = set(re.findall(rf'"(\w*{hunt.id[-10:]}-\d+)"', listed))
    episodes = 0
    for run in archived:
        tool(FAULTLINE, "fleet", "fetch", run, "--out", out := f"{trial.folder}/{run}", *trial.rig.flags)
        trial.score("D118", tool(VERIFY, out).returncode == 0, f"{run} is counted, and has no evidence")
        episodes += json.load(open(f"{out}/result.json"))["coverage"]["episodes"]
    is_backed = len(archived) >= result["runs"] and episodes >= result["episodes"]
    trial.score("D118", is_backed, f"{len(archived)} runs and {episodes} episodes are archived: {hunt.story}")


def hears_a_lost_hunter(trial: Any) -> None:
    """The hunter dies and its agent does not, so the agent can say that the run had not failed."""
    hunt = Hunt(trial, "--for", "60s", "--jobs", "2")
    machine = wait(lambda: busy_machines()[1:])[0]
    hunt.disrupt("kill", [p for p in trial.rig.members(machine) if p.kind == "hunter"], 0)
    result, code = hunt.end()
    trial.score("D116 D130 P12", code == 0 and result["lost"] > 0, hunt.story)


def keeps_its_finding(trial: Any) -> None:
    open(FLAG, "w").close()
    hunt = Hunt(trial, "--for", "30s", "--jobs", "1")
    finder = wait(busy_machines)
    wait(lambda: "found " in open(f"{hunt.out}.log").read())
    hunt.attach_anew()
    hunt.disrupt("reimage", finder, 2)
    result, code = hunt.end()
    trial.score("D116 P11", code == 1, hunt.story)
    for finding in result["findings"]:
        trial.score("D117", tool(VERIFY, finding["run"]).returncode == 0, f"{finding['run']} can't be verified")


def loses_a_failed_run(trial: Any) -> None:
    """Only the first run has the bug, and it is lost after its violation is confirmed and before it is saved."""
    open(FLAG, "w").close()
    hunt = Hunt(trial, "--for", "70s", "--jobs", "1")
    (finder,) = wait(busy_machines)
    wait(
        lambda: tool("grep", "-rlq", "--include=confirmed.json", "witness", trial.rig.data(finder.name)).returncode == 0
    )
    for store in [p for p in trial.rig.members(finder) if p.kind == "store"]:
        # From inside its node, since a store that the host stops is resumed.
        for own_id in tool("grep", "NSpid", f"/proc/{store.pid}/status").stdout.split()[-1:]:
            tool("nsenter", f"--target={store.pid}", "--pid", "sh", "-c", f"kill -STOP {own_id}")
    shutil.move(FLAG, FLAG + ".old")
    time.sleep(4)
    hunt.disrupt("reimage", [finder], 2)
    trial.score("D118 P11", hunt.end()[1] != 0, f"a violation was lost with its run: {hunt.story}")


def loses_every_run(trial: Any) -> None:
    hunt = Hunt(trial, "--for", "40s", "--jobs", "1")
    while hunt.command.poll() is None:
        time.sleep(2)
        hunt.disrupt("restart", busy_machines(), 1)
    trial.score("D118 P12", hunt.end()[1] == 5, hunt.story)


def gives_way(trial: Any) -> None:
    hunt, rig = Hunt(trial, "--for", "10m", "--duration", "60s"), trial.rig
    wait(lambda: len(busy_machines()) == trial.case["machines"])
    for verb in ("cancel", "delete"):
        tool(FAULTLINE, "fleet", verb, hunt.id, *rig.other_teams_flags)
    stolen = tool(FAULTLINE, "fleet", "attach", hunt.id, "--out", f"{trial.folder}/stolen", *rig.other_teams_flags)
    trial.score("D119 D65", stolen.returncode == 2 and hunt.command.poll() is None, "another team reached the hunt")
    argv = [FAULTLINE, "run", f"{trial.folder}/hunt.toml", "--out", f"{trial.folder}/nightly", *rig.other_teams_flags]
    began, run = time.time(), subprocess.Popen(argv, stdout=rig.log, stderr=rig.log)
    before = {p.pid for p in rig.roles("store")}
    wait(lambda: len(rig.roles("hunter")) < trial.case["machines"] and {p.pid for p in rig.roles("store")} - before)
    trial.score("D119", time.time() < began + 10, f"the run waited {time.time() - began:.1f} s for its machines")
    trial.score("D119", run.wait(120) == 0, f"the run beside the hunt exited with {run.returncode}")
    tool(FAULTLINE, "fleet", "cancel", hunt.id, *rig.flags)
    result, code = hunt.end()
    trial.score("D118 D38", code == 5 and result["preempted"] > 0, f"a preempted and cancelled hunt: {hunt.story}")
    time.sleep(12)
    left = [p.kind for p in processes().values() if p.kind in ("hunter", "store", "driver", "node")]
    trial.score("D59", not left, f"the hunt left {left}")
