"""Forgeries. `prove` shows that the audit's checks can fail. The others damage a finished run, to try Faultline's."""

import copy
import glob
import json
import os
import shutil
import subprocess

from checks import Run, Score, record
from operations import hi, lo
from rig import FAULTLINE, VERIFY, tool
from truth import MS, S


def code_of(*argv):
    return subprocess.run(argv, capture_output=True, timeout=120).returncode


def prove(case, log, ops, result, code, score):
    """Each forgery of an honest run must be caught by the check of its promise. The row is `forged`."""

    def middle(items, wanted):
        return (found := [each for each in items if wanted(each)])[len(found) // 2]

    def write(ops):
        return middle(ops, lambda op: op["f"] == "write" and op["outcome"] == "ok" and op.get("skew_ns"))

    def read(ops):
        return middle(ops, lambda op: op["f"] == "read" and op["outcome"] == "ok" and op["value"])

    def fault(result, kind):
        return max(
            (f for f in result["faults"] if f["kind"] == kind), key=lambda f: f["window"]["until"] - f["window"]["from"]
        )

    def shift(ops, wanted, by):
        for op in filter(wanted, ops):
            op.update({f: op[f] + by for f in ("start", "end") if f in op})

    def always(result, kind):
        fault(result, kind)["window"].update(
            {"from": result["load"]["start"], "until": result["load"]["start"] + 8 * S}
        )

    def put_a_clock_out(log, ops, result):
        """By 3 ms, or on a busy machine, where every interval is wider, by the least that gives a false order."""
        host, pairs = ops[0]["host"], Run(case, log, ops, result, code, Score()).pairs
        early = [(r, op) for r, op in pairs if op.get("skew_ns") and op["host"] != host and "answered" in r]
        late = [(r, op) for r, op in pairs if op.get("skew_ns") and op["host"] == host]
        least = min(hi(a) - lo(b) for first, a in early for second, b in late if first["answered"] > second["t"])
        shift(ops, lambda op: op["host"] == host, max(3 * MS, least + 1))

    def swap_home_writes(log, ops, result):
        """Of the closest two on one key, the first now begins 1 ns after the second has ended."""
        home = [op for op in ops if op["f"] == "write" and op["outcome"] == "ok" and not op.get("skew_ns")]
        pairs = [(a, b) for a in home for b in home if a["key"] == b["key"] and a["end"] < b["start"]]
        first, second = min(pairs, key=lambda pair: pair[1]["end"] - pair[0]["start"])
        shift(ops, lambda op: op is first, second["end"] + 1 - first["start"])

    def forget_final_reads(log, ops, result):
        key = write(ops)["key"]
        log["requests"] = [
            r
            for r in log["requests"]
            if not (r.get("key") == key and r["f"] == "read" and r["node"].endswith(".2:7000"))
        ]

    forgeries = [
        ("P1", "a dropped write", lambda log, ops, result: ops.remove(write(ops))),
        ("P1", "a dropped read", lambda log, ops, result: ops.remove(read(ops))),
        ("P1", "a changed answer", lambda log, ops, result: read(ops).update(value=1)),
        ("D69", "an ok called unknown", lambda log, ops, result: read(ops).update(outcome="unknown")),
        ("D2", "another node", lambda log, ops, result: write(ops).update(node="n4")),
        ("D3", "an ok called failed", lambda log, ops, result: write(ops).update(outcome="failed")),
        (
            "D4",
            "a value sent twice",
            lambda log, ops, result: log["requests"].append(middle(log["requests"], lambda r: r.get("f") == "write")),
        ),
        ("D10", "a wrong count", lambda log, ops, result: result["record"].update(issued=len(ops) + 1)),
        ("P5", "a clock that is out", put_a_clock_out),
        ("D14", "a clock that is out", put_a_clock_out),
        ("D15", "two home writes out of order", swap_home_writes),
        ("D16", "a wider bound", lambda log, ops, result: write(ops).update(skew_ns=S)),
        ("D44", "a pause that never was", lambda log, ops, result: always(result, "pause")),
        ("D45", "a partition that never was", lambda log, ops, result: always(result, "partition")),
        ("D46", "a jump that never was", lambda log, ops, result: always(result, "clock-jump")),
        (
            "D47",
            "a disk that lost synced data",
            lambda log, ops, result: [incarnation.update(synced=0) for incarnation in log["incarnations"]],
        ),
        (
            "P3",
            "a gap in a pass",
            lambda log, ops, result: result["record"]["gaps"].append({"after": None, "what": ""}),
        ),
    ] + (
        [
            ("D32", "a missing final read", forget_final_reads),
            (
                "D27",
                "a missing kind",
                lambda log, ops, result: result.update(faults=[f for f in result["faults"] if f["kind"] != "pause"]),
            ),
            (
                "D48",
                "an unlisted kill",
                lambda log, ops, result: result.update(faults=[f for f in result["faults"] if f["kind"] == "pause"]),
            ),
            ("P12", "a blamed store", lambda log, ops, result: result["keys"].update(violated=1)),
            ("D31", "a crash in a pass", lambda log, ops, result: log["plants"].append({"bug": "crash"})),
        ]
        if code == 0
        else [
            ("P4", "a padded witness", lambda log, ops, result: result["violations"][0]["witness"].append(write(ops))),
            ("P4", "a short witness", lambda log, ops, result: result["violations"][0]["witness"].pop()),
            ("P11", "a violation called a pass", lambda log, ops, result: result.update(verdict="pass")),
        ]
        if code == 1
        else []
    )
    for promise, what, forgery in forgeries:
        forged, caught = copy.deepcopy((log, ops, result)), Score()
        forgery(*forged)
        Run(case, *forged, 0 if promise == "P11" else code, caught).check()
        score("forged", promise in caught.failures, f"the check of {promise} missed {what}")


def copy_of(run, folder):
    shutil.rmtree(f"{folder}/copy", ignore_errors=True)
    return shutil.copytree(run, f"{folder}/copy", symlinks=True)


def without_each_recorder(run, code, folder, score, story):
    for recorder in glob.glob(f"{run}/record/*/"):
        changed = copy_of(run, folder)
        shutil.rmtree(recorder.replace(run, changed))
        again = code_of(FAULTLINE, "check", changed)
        score(
            "D12 P2",
            again == code,
            f"without {recorder[len(run) :]}, check exits with {again} and not {code}, after [{story}]",
        )


def cut_each_stream(run, case, log, folder, score, random):
    """Cuts every copy of one stream short, and compares the gap's time with the requests that the export then lacks."""
    for stream in sorted({os.path.basename(path).split("-")[0] for path in glob.glob(f"{run}/record/*/*.frames")}):
        changed, share = copy_of(run, folder), random.uniform(0.3, 0.8)
        for path in glob.glob(f"{changed}/record/*/{stream}-*.frames"):
            os.truncate(path, int(share * os.path.getsize(path)))
        checked = tool(FAULTLINE, "--json", "check", changed)
        tool(FAULTLINE, "export", changed, "--to", "jsonl", "--out", f"{changed}/cut.jsonl")
        ops = [op for op in map(json.loads, open(f"{changed}/cut.jsonl")) if "f" in op]
        record.check(Run(case, log, ops, json.loads(checked.stdout), checked.returncode, score))


def without_each_event_stream(run: str, folder: str, score: Score) -> None:
    streams = {os.path.basename(path).split("-")[0] for path in glob.glob(f"{run}/record/*/e*.frames")}
    score("D70", bool(streams), "the record has no events")
    for stream in sorted(streams):
        changed = copy_of(run, folder)
        for path in glob.glob(f"{changed}/record/*/{stream}-*.frames"):
            os.unlink(path)
        codes = code_of(FAULTLINE, "check", changed), code_of(VERIFY, changed)
        score(
            "D70", codes[0] == 4 and codes[1] != 0, f"without the stream {stream}, check and verify exit with {codes}"
        )


def tamper(run, code, folder, score, random):
    without_each_event_stream(run, folder, score)
    for how in ["cut", "flip", "remove"] * 4:
        changed = copy_of(run, folder)
        stream = os.path.basename(random.choice(glob.glob(f"{changed}/record/*/*.frames"))).split("-")[0]
        at = random.random()
        for path in glob.glob(f"{changed}/record/*/{stream}-*.frames"):
            data = bytearray(open(path, "rb").read())
            data[int(at * len(data))] ^= 1
            open(path, "wb").write(data[: int(at * len(data))] if how == "cut" else data)
            how == "remove" and os.unlink(path)
        again = code_of(FAULTLINE, "check", changed)
        score(
            "D12 P3",
            again == 4 or again == code and how != "remove",
            f"with every copy of a stream {how}, check exits with {again}",
        )
        score("D21", again != 4 or code_of(VERIFY, changed) != 0, "the verifier accepts a record with a gap")
    for edit in [
        lambda r: r.update(verdict="violation" if code == 0 else "pass"),
        lambda r: r.update(operations=r["operations"] + 1),
        lambda r: r["keys"].update(passed=r["keys"]["passed"] + 1, total=r["keys"]["total"] + 1),
    ]:
        changed = copy_of(run, folder)
        result = json.load(open(f"{changed}/result.json"))
        edit(result), json.dump(result, open(f"{changed}/result.json", "w"))
        score("D21", code_of(VERIFY, changed) != 0, "the verifier accepts a changed result")
    lines = open(f"{folder}/history.jsonl").readlines()
    later = json.dumps({**json.loads(lines[0]), "faultline": 99}) + "\n"
    for promise, changed, expected in [
        ("D43", lines[:-1], 4),
        ("D43", lines[:9] + lines[10:], 4),
        ("D43", lines[:9] + lines[8:], 2),
        ("D43", lines[:9] + [lines[9][:20]], 4),
        ("D68", [later] + lines[1:], 2),
    ]:
        open(f"{folder}/changed.jsonl", "w").writelines(changed)
        again = code_of(FAULTLINE, "check", f"{folder}/changed.jsonl")
        score(promise, again == expected, f"a changed history exits with {again}, and not {expected}")
    code_of(FAULTLINE, "export", run, "--to", "jepsen", "--out", f"{folder}/history.edn")
    score("D13", code_of(FAULTLINE, "check", f"{folder}/history.edn") == code, "the EDN export has another verdict")
    before = open(f"{run}/result.json").read()
    score(
        "D64",
        code_of(FAULTLINE, "run", f"{folder}/plan.toml", "--out", run) == 2
        and open(f"{run}/result.json").read() == before,
        "a run used a folder that was not empty",
    )
