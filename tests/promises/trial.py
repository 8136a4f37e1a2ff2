"""One scenario, as process 1 of its own namespaces: trial.py NAME SEED FOLDER. It writes FOLDER/score.json."""

import collections
import json
import os
import pickle
import random
import shutil
import signal
import sys
import threading
import time
import traceback

import forge
import hunts
import outputs
import plans
from checks import Run, Score
from checks.verdict import EXITS
from rig import FAULTLINE, ROLES, Rig, background, processes, sh, tool
from saboteur import Saboteur
from scenarios import SCENARIOS
from truth import OPS, Truth, now

HERE = os.path.dirname(os.path.abspath(__file__))
CLIENTS = {"library": "client.py", "asyncio": "async_client.py", "asyncio-hangs": "async_client.py"}


def host():
    """The links and firewall, and the mounts, that a run must leave as they were."""
    links = sh("ip -br link | cut -d' ' -f1; nft list tables | grep -v bridge")
    return links, collections.Counter(open("/proc/self/mounts"))


def changed_mounts(before):
    """An inherited mount vanishes when another program on the host removes its folder, and that is not the run's doing."""
    after = host()[1]
    return [*(after - before), *(mount for mount in before - after if os.path.exists(mount.split()[1]))]


class Trial:
    def __init__(self, case, seed, folder):
        self.case, self.seed, self.folder = case, seed, folder
        self.random, self.score, self.disruptions = random.Random(seed), Score(), []

    def play(self):
        case, folder, score = self.case, self.folder, self.score
        shipped = {
            "node.py": "node.py",
            "check_command.py": "check_command.py",
            "adapter.py": CLIENTS.get(case["adapter"], "adapter.py"),
            "faultline_adapter.py": "../../libraries/python/faultline_adapter.py",
        }
        for name, source in shipped.items():
            shutil.copy(f"{HERE}/{source}", f"{folder}/{name}")
            os.chmod(f"{folder}/{name}", 0o644)
        open(f"{folder}/plan.toml", "w").write(plans.text(case))
        sh("mount -t tmpfs audit /etc/opt")
        truth = self.truth = Truth(case["how"], self.seed, case["nodes"])
        truth.start()
        os.environ |= {"FAULTLINE_CORES": "1"} if "hunt" in case else {}  # So a machine carries one cluster.
        rig = self.rig = Rig(case["mode"], folder, case["machines"])
        if "hunt" in case:
            return getattr(hunts, case["hunt"])(self)
        if case.get("own_disk"):
            rig.use_own_disk()
        saboteur = Saboteur(case, rig, truth, self.random)
        self.disruptions = saboteur.disruptions
        before = host()
        env = dict(os.environ)
        if "wobble" in case:
            sh(
                f"cc -shared -fPIC -DPERIOD_MS={case['wobble']} -o {folder}/wobble.so {HERE}/wobble.c && cp {folder}/wobble.so /etc/opt"
            )
            env["LD_PRELOAD"] = "/etc/opt/wobble.so"
        rig.start("run", f"{folder}/plan.toml", "--seed", str(self.seed), *case.get("flags", ()), env=env)
        background(rig.follow, truth)
        background(saboteur.arm)
        sabotage = background(saboteur.sabotage) if case["disruptions"] or case.get("steps") else None
        began, limit = time.time(), case["seconds"] + case.get("limit", 300)
        during = None
        while (rig.command.poll() is None or saboteur.attaching) and time.time() < began + limit:
            during = during or rig.reached("running") and time.time() > began + 3 and host()
            time.sleep(0.05)
        code, saboteur.over, self.took = rig.command.poll(), True, time.time() - began
        if sabotage:
            sabotage.join(40)
        truth.stopped = True
        if case.get("own_disk"):  # The disk ends with the namespace, and a failed run is kept.
            rig.out = shutil.copytree(rig.out, f"{folder}/run", symlinks=True)
        story = "; ".join(f"{b['what']} in {b['phase']}" for b in self.disruptions)
        self.verdict = {None: "HUNG"}.get(code, f"exit {code}")
        if not score("D58", code is not None, f"still in the phase {truth.phase} after {limit} s, after [{story}]"):
            return
        score("D50", before[0] == (during or before)[0] == host()[0], "the host's links or firewall changed")
        if case.get("loses_etcd"):  # No agent can learn that the run is over, so its nodes rightly stay.
            return score(case["blame"], code not in (0, 1, 6), f"exit {code} after [{story}]")
        for _ in range(300 if case["mode"] == "local" else 900):
            left = [
                p
                for p in processes().values()
                if p.kind in ROLES + ("store", "adapter", "node", "disk") + ("agent",) * (case["mode"] == "local")
            ]
            if not left:
                break
            time.sleep(0.05)
        left = [p.argv[:6] for p in left] + changed_mounts(before[1])
        score("D59", not left, f"left behind after [{story}]: {left}")
        if code == -signal.SIGKILL:
            checked = tool(FAULTLINE, "check", rig.out).returncode
            return score("P3", checked != 0 or rig.reached("checking"), "the folder of a killed run passed")
        text = open(f"{folder}/stdout").read()
        if code not in EXITS.values():
            promise = case.get("survives") or "D58"
            return score(promise, code == 70 and not case.get("survives"), f"exit {code} after [{story}]: {text[:400]}")
        self.judge(json.loads(text), code, story)

    def judge(self, result, code, story):
        case, folder, score, rig, truth = self.case, self.folder, self.score, self.rig, self.truth
        self.verdict, self.why = result["verdict"], [each["why"] for each in result["reasons"]][:3]
        self.facts = dict(
            operations=result["operations"],
            recorded=result["record"]["recorded"],
            writes=result["writes"],
            seconds=result["load"]["seconds"],
            contradictions=sum(host["contradictions"] for host in result["clock"]["hosts"]),
            stall=result["load"]["longest_stall_s"],
            crashed=any(incarnation["crashed"] for incarnation in truth.incarnations),
            violated=result["keys"]["violated"],
            held=sum(map(len, truth.queues.values())),
            sent=sum(r.get("f") in OPS and r["t"] < rig.phases.get("healing", now()) for r in truth.requests.values()),
        )
        log = dict(
            requests=list(truth.requests.values()),
            incarnations=truth.incarnations,
            plants=truth.plants,
            checks=truth.checks,
            disruptions=self.disruptions,
            phases=rig.phases,
            queues={key: [each["value"] for each in queue] for key, queue in (truth.abandoned | truth.queues).items()},
            segments=truth.segments,
        )
        exported = tool(FAULTLINE, "export", rig.out, "--to", "jsonl", "--out", f"{folder}/history.jsonl").returncode
        ops = None
        if os.path.exists(f"{folder}/history.jsonl"):
            ops = [op for op in map(json.loads, open(f"{folder}/history.jsonl")) if "f" in op]
        pickle.dump((case, log, ops, result, code), open(f"{folder}/case.pickle", "wb"))
        Run(case, log, ops, result, code, score).check()
        outputs.check(self, result, code, exported, story)
        if case.get("forge"):
            forge.prove(case, log, ops, result, code, score)
            forge.cut_each_stream(rig.out, case, log, folder, score, self.random)


def main(name, seed, folder):
    sys.setrecursionlimit(100_000)
    threading.stack_size(256 << 20)
    for number in (signal.SIGHUP, signal.SIGQUIT):  # A shell's background job ignores them, and so would the run.
        signal.signal(number, signal.SIG_DFL)
    if os.fork():  # Process 1 only reaps, and ends the namespace when the trial ends.
        while os.wait()[0] != 2:
            pass
        return
    trial, error = Trial(SCENARIOS[name], int(seed), folder), None
    try:
        trial.play()
    except (Exception, SystemExit):
        error = traceback.format_exc()
    json.dump(
        dict(
            checked=trial.score.checked,
            failures={p: [len(f), f[0]] for p, f in trial.score.failures.items()},
            error=error,
            verdict=getattr(trial, "verdict", None),
            why=getattr(trial, "why", []),
            took=getattr(trial, "took", 0),
            facts=getattr(trial, "facts", {}),
            planted=bool(getattr(trial, "truth", None) and trial.truth.plants),
            disruptions=[f"{b['what']} in {b['phase']}" for b in trial.disruptions],
        ),
        open(f"{folder}/score.json", "w"),
    )
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
