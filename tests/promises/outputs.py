"""What the run's files and the other commands say of a finished run."""

import glob
import hashlib
import json
import os
import re
import shutil
import signal
import time

import commands
import files
import forge
import models
from rig import FAULTLINE, VERIFY, processes, send, tool

SAVED_FIELDS = "verdict reasons operations keys violations unknown_keys record faults store_failures".split()
# A fetch asks every keeper for its copy first, and two requests to a suspended one take 55 s to time out.
FETCH_SECONDS = dict(restart=30, suspend=30 + 55)


def check(trial, result, code, exported, story):
    case, folder, score, out = trial.case, trial.folder, trial.score, trial.rig.out
    verdict, whole = result["verdict"], not result["record"]["gaps"]

    def read(name):
        return open(f"{out}/{name}").read() if os.path.exists(f"{out}/{name}") else ""

    saved = json.loads(read("result.json") or "{}")
    same = (
        all(saved.get(field) == result[field] for field in SAVED_FIELDS)
        and re.search(rf'verdict="{verdict}"[^}}]*}} 1', read("metrics.prom"))
        and bool(re.search("<(failure|error)", read("junit.xml"))) == bool(code)
        and result["headline"].split(",")[0].lower() in read("summary.md").lower()
    )
    score("D19", bool(same), f"the files disagree with the printed {verdict}")
    score(
        "D67",
        "<script>audit_canary" not in read("report.html")
        and not any(
            plant["value"][-20:] in read("report.html") for plant in trial.truth.plants if plant["bug"] == "corrupt"
        ),
        "the report has the store's HTML",
    )

    panics = [
        path
        for path in glob.glob(f"{out}/**/logs/*-*.log", recursive=True)
        if b"panicked at" in open(path, "rb").read()
    ]
    score("D53", not panics, f"a role panicked after [{story}]: see {panics}")

    def digest():
        return [
            (path, hashlib.sha1(open(path, "rb").read()).digest())
            for path in sorted(glob.glob(f"{out}/**", recursive=True))
            if os.path.isfile(path)
        ]

    # A disruption of a recorder's files that comes after the seal is damage to a finished record.
    before, again = digest(), tool(FAULTLINE, "--json", "check", out)
    trial.facts.update(check=again.returncode, export=exported, verify=tool(VERIFY, out).returncode)
    is_damaged = not case.get("survives") and again.returncode == 4
    score(
        "D20",
        (again.returncode == code or not whole or is_damaged or case.get("undecided")) and digest() == before,
        f"the run exited with {code}, and check with {again.returncode}, after [{story}]: {again.stdout[:500]}",
    )
    if whole and not is_damaged and not result["keys"]["unknown"]:  # The verifier wants evidence for every key.
        verified = tool(VERIFY, out)
        score(
            "D21 P4" if result["violations"] else "D21",
            verified.returncode == 0,
            f"after [{story}]: {(verified.stdout + verified.stderr)[:400]}",
        )
        checked = tool(FAULTLINE, "check", f"{folder}/history.jsonl").returncode
        score(
            "D13",
            exported == 0 and (checked == code or code > 1),
            f"export exited with {exported}, and its check with {checked}",
        )
    elif not whole:
        score("D13", exported != 0 or again.returncode != 4, "the export of a record with a gap exited with 0")
    if whole and not trial.truth.plants and not result["keys"]["violated"] and "in_memory" not in case["how"]:
        checked = tool(FAULTLINE, "check", f"{folder}/history.jsonl").returncode
        score("D13 P12", checked != 1, f"the run is {verdict}, and its export blames a correct store")
    if os.path.exists(f"{out}/schedule.toml"):
        loaded = tool(FAULTLINE, "render", shutil.copy(f"{out}/schedule.toml", folder))
        score("D52", loaded.returncode == 0, f"schedule.toml does not load: {(loaded.stdout + loaded.stderr)[:500]}")
    if case.get("survives") and case["mode"] != "local" and whole and result["operations"]:
        score("P2", result["record"]["machines"] >= 2, f"part of the record was on one machine, after [{story}]")
    if case.get("undecided"):
        score(
            "P6",
            code == 3 and len(result["unknown_keys"]) == result["keys"]["unknown"] > 0 or code == 0,
            f"{verdict}, {result['keys']}",
        )
    if "decides" in case:
        keys = json.loads(again.stdout).get("keys", {})
        is_decided = keys.get("violated") == len(trial.truth.plants) and keys.get("passed") and not keys["unknown"]
        score(case["decides"], bool(is_decided) and again.returncode != 0, f"check: {again.returncode}, {keys}")
    if case.get("gathers"):
        fetched = tool(FAULTLINE, "fleet", "fetch", trial.rig.run_id(), "--out", f"{folder}/fetched", *trial.rig.flags)
        score("D62", bool(glob.glob(f"{folder}/fetched/record/*/*.frames")), fetched.stderr[-300:])
    if case.get("commands"):
        commands.check(folder, score)
    if case.get("models"):
        models.check(folder, score, trial.random)
    if case.get("files"):
        files.check(folder, score, trial.random)
    if case.get("archive"):
        commands.foreign_certificates(folder, trial.rig.flags, score)
        copies = glob.glob(f"{trial.rig.data('*')}/archive/*/*")
        shutil.rmtree(trial.random.choice(copies))
        tool(FAULTLINE, "fleet", "fetch", trial.rig.run_id(), "--out", f"{folder}/fetched", *trial.rig.flags)
        score(
            "D61",
            len(copies) >= 2 and tool(VERIFY, f"{folder}/fetched").returncode == 0,
            f"{len(copies)} copies, and no whole run without one",
        )
    if case.get("loses_keeper"):
        fetch_without_each_keeper(trial, case["loses_keeper"])
    if case.get("other_team"):
        commands.other_team(folder, trial.rig, score)
    if case.get("again") and case["mode"] != "local":

        def free():
            return json.loads(tool(FAULTLINE, "--json", "fleet", "status", *trial.rig.flags).stdout or "{}").get("free")

        until = time.time() + 100
        while free() != case["machines"] and time.time() < until:
            time.sleep(1)
        score("D63", free() == case["machines"], f"{free()} machines are free after [{story}]")
    if (
        case.get("tamper")
        or whole
        and case.get("survives")
        and case["mode"] == "local"
        and not any("recorder" in b["what"] and b["phase"] != "running" for b in trial.disruptions)
    ):
        forge.without_each_recorder(out, code, folder, score, story)
    if case.get("tamper"):
        forge.tamper(out, code, folder, score, trial.random)


def fetch_without_each_keeper(trial, how):
    """Fetches the run while a machine that keeps its archive is suspended, or else dead, until the fetch has ended."""
    rig = trial.rig
    keepers = [path.split("/")[-4] for path in glob.glob(f"{rig.data('*')}/archive/*/*")]
    trial.score("D61", len(keepers) >= 2, f"the archive is on {keepers}")
    for keeper in keepers:
        members = rig.members(next(p for p in processes().values() if p.kind == "agent" and p.name == keeper))
        send(members, signal.SIGSTOP if how == "suspend" else signal.SIGKILL)
        out = f"{trial.folder}/without-{keeper}"
        limit = str(FETCH_SECONDS[how])
        fetched = tool("timeout", "-sKILL", limit, FAULTLINE, "fleet", "fetch", rig.run_id(), "--out", out, *rig.flags)
        is_same = not tool("diff", "-r", f"{rig.out}/record", f"{out}/record").returncode
        trial.score(
            "D61",
            fetched.returncode == 0 and is_same and tool(VERIFY, out).returncode == 0,
            f"no whole run came in {limit} s while {keeper} was down: exit {fetched.returncode}, {fetched.stderr[-300:]}",
        )
        if how == "suspend":
            send(members, signal.SIGCONT)
        else:
            rig.spawn(*rig.starts[keeper])
        rig.await_free(trial.case["machines"], 30)
