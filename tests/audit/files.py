"""`faultline check` and `faultline-verify` against hostile files, read by the letter of docs/reference/histories.md."""

import json
import resource
import shutil
import subprocess

PASS, VIOLATION, MALFORMED, UNKNOWN, INCOMPLETE, INVALID = range(6)
#: What `faultline-verify` exits with, if not 0.
OBJECTS, CANNOT_READ = 1, 2
FIELDS = {"verdict", "reasons", "operations", "keys", "violations", "unknown_keys"}
LEAST, MOST = -(2**63), 2**63 - 1
ABSENT = object()


def op(f, value, start, end, **more):
    fields = {"key": "k", "f": f, "value": value, "start": start, "end": end, "outcome": "ok"} | more
    return {name: it for name, it in fields.items() if it is not ABSENT}


def history(*ops, model="register", trailer=(), **header):
    ops = [{"worker": worker, "seq": 0} | op for worker, op in enumerate(ops)]
    issued = {"issued": {str(worker): 1 for worker in range(len(ops))}}
    lines = [{"faultline": 1, "model": model} | header, *ops, issued | dict(trailer)]
    return "".join(json.dumps(line) + "\n" for line in lines)


def edn(*entries):
    return "".join("{{:process {} :type :{} :f :{} :value {}}}\n".format(*entry.split(" ", 3)) for entry in entries)


WRITE, STALE = op("write", 1, 0, 10), op("read", None, 20, 30)
GOOD, BAD = history(WRITE, op("read", 1, 20, 30)), history(WRITE, STALE)
QUEUE = {"model": "at-least-once-queue", "trailer": {"drained": True}}
WROTE = ("0 invoke write 1", "0 ok write 1")
READ_BACK = ("0 invoke read nil", "0 ok read 1")
CASES = {
    "a stale read": (BAD, VIOLATION),
    "exactly the skew apart": (history(WRITE | {"skew_ns": 4}, STALE | {"skew_ns": 6}), PASS),
    "just over the skew apart": (history(WRITE | {"skew_ns": 4}, STALE | {"skew_ns": 5}), VIOLATION),
    "its own skew replaces its host's": (
        history(*(it | {"host": "a", "skew_ns": 0} for it in (WRITE, STALE)), skew_ns={"a": 99}),
        VIOLATION,
    ),
    "the ends of time": (history(op("write", 1, LEAST, LEAST), op("read", None, MOST, MOST)), VIOLATION),
    "skews that overflow": (history(WRITE | {"skew_ns": MOST}, STALE | {"skew_ns": MOST}), PASS),
    "a vast skew, exceeded": (
        history(op("write", 1, LEAST, LEAST, skew_ns=MOST), op("read", None, MOST, MOST, skew_ns=MOST)),
        VIOLATION,
    ),
    "a negative skew": (history(WRITE | {"skew_ns": -1}), MALFORMED),
    "1 is not '1'": (history(WRITE, op("read", "1", 20, 30)), VIOLATION),
    "neighbours past 2^53": (history(op("write", 2**53, 0, 1), op("read", 2**53 + 1, 2, 3)), VIOLATION),
    "a value past 2^63": (history(op("write", 2**63, 0, 1)), MALFORMED),
    "a fraction": (history(op("write", 1.5, 0, 1)), MALFORMED),
    "null written": (history(op("write", None, 0, 1)), MALFORMED),
    "a key spelled two ways": (BAD.replace('"k"', '"\\u006b"', 1), VIOLATION),
    "a value spelled two ways": (
        history(op("write", "x", 0, 1), op("read", "x", 2, 3)).replace('"x"', '"\\u0078"', 1),
        PASS,
    ),
    "an ok read of nothing": (history(op("read", ABSENT, 0, 1)), MALFORMED),
    "an ok cas that doesn't say": (history(op("cas", 1, 0, 1, expect=None)), MALFORMED),
    "a refusal that found what it expected": (
        history(op("cas", 1, 0, 1, expect=None, swapped=False, found=None)),
        (VIOLATION, MALFORMED),
    ),
    "rubbish where it is ignored": (
        history(WRITE, op("read", {"a": 1.5}, 20, "soon", outcome="unknown")),
        PASS,
    ),
    "an unknown write's end is ignored": (
        history(WRITE | {"outcome": "unknown"}, STALE, op("read", 1, 40, 50)),
        PASS,
    ),
    "other fields, deeply nested": (
        GOOD.replace('"f"', '"x": ' + "[" * 10**6 + "]" * 10**6 + ', "f"', 1),
        (PASS, MALFORMED),
    ),
    "the same in a witness": (BAD.replace('"f"', '"x": ' + "[" * 500 + "]" * 500 + ', "f"', 1), VIOLATION),
    "a vast number in a witness": (BAD.replace('"f"', '"x": 1e999, "f"', 1), VIOLATION),
    "half a surrogate in a witness": (BAD.replace('"f"', '"x": "\\ud800", "f"', 1), VIOLATION),
    "an odd node": (history(WRITE | {"node": {"rack": 1}}, STALE | {"node": "n99999999999"}), VIOLATION),
    "an operation with a trailer's field": (history(WRITE, STALE | {"issued": 5, "faultline": 2}), VIOLATION),
    "a negative worker": (history(WRITE | {"worker": LEAST}, trailer={"issued": {str(LEAST): 1}}), PASS),
    "an end before its start": (history(op("write", 1, 5, 4)), MALFORMED),
    "an unlisted host": (history(WRITE | {"host": "b"}, skew_ns={"a": 1}), MALFORMED),
    "a missing line": (history(WRITE, STALE, trailer={"issued": {"0": 2, "1": 1}}), INCOMPLETE),
    "a missing worker": (history(WRITE, trailer={"issued": {"0": 1, "7": 1}}), INCOMPLETE),
    "counts that overflow": (
        history(WRITE, trailer={"issued": {"0": 1, "1": MOST, "2": MOST, "3": 2}}),
        INCOMPLETE,
    ),
    "a vast seq": (history(WRITE | {"seq": MOST - 1}, trailer={"issued": {"0": MOST}}), INCOMPLETE),
    "a worker counted twice": (GOOD.replace('{"0": 1', '{"0": 2, "0": 1'), (MALFORMED, INCOMPLETE)),
    "a worker spelled twice": (GOOD.replace('{"0": 1', '{"00": 2, "0": 1'), (MALFORMED, INCOMPLETE)),
    "an uncounted seq": (history(WRITE | {"seq": 1}), MALFORMED),
    "no start": (history(WRITE, op("read", None, ABSENT, 30)), INCOMPLETE),
    "no outcome": (history(WRITE, STALE | {"outcome": "ok"}).replace(', "outcome": "ok"', "", 1), INCOMPLETE),
    "no start, and a wrong type": (history(op("write", [], ABSENT, 1)), MALFORMED),
    "no trailer": (BAD[: BAD.index('{"issued')], INCOMPLETE),
    "a cut-off trailer": (BAD[:-3], INCOMPLETE),
    "no last newline": (GOOD[:-1], PASS),
    "two histories in one": (GOOD + BAD, MALFORMED),
    "two operations on a line": (BAD.replace('}\n{"worker": 1', '} {"worker": 1'), MALFORMED),
    "Windows line ends": (BAD.replace("\n", "\r\n"), VIOLATION),
    "nothing": ("", (MALFORMED, INCOMPLETE)),
    "no operations": (history(), INVALID),
    "nothing ok": (history(WRITE | {"outcome": "unknown"}), INVALID),
    "a later format": (GOOD.replace('"faultline": 1', '"faultline": 2'), MALFORMED),
    "appended twice": (
        history(op("append", 1, 0, 1), op("append", 1, 2, 3, outcome="failed"), model="append"),
        MALFORMED,
    ),
    "appended twice, and a gap": (
        history(op("append", 1, 0, 1), op("append", 1, ABSENT, 3), model="append"),
        MALFORMED,
    ),
    "seen twice": (history(op("append", 1, 0, 1), op("read", [1, 1], 2, 3), model="append"), VIOLATION),
    "lost, with an excuse": (
        history(op("enqueue", 1, 0, 1), op("dequeue", 1, 2, 3, outcome="unknown"), **QUEUE),
        VIOLATION,
    ),
    "undrained": (history(op("enqueue", 1, 0, 1), model="at-least-once-queue"), INVALID),
    "undrained, and invented": (history(op("dequeue", 1, 0, 1), model="at-least-once-queue"), VIOLATION),
    "EDN, stale": (edn(*WROTE, "1 invoke read nil", "1 ok read nil"), VIOLATION),
    "EDN, no completion": (edn("0 invoke write 1", "1 invoke read nil", "1 ok read 1"), PASS),
    "EDN, no invocation": (edn(*WROTE, "1 ok read 2"), INCOMPLETE),
    "EDN, a failure seen": (
        edn("0 invoke write 1", "0 fail write 1", "1 invoke read nil", "1 ok read 1"),
        VIOLATION,
    ),
    "EDN, a nemesis": (edn(*WROTE, *READ_BACK, ':nemesis info start #{"a" [1.5 \\x]}'), PASS),
    "EDN, a discarded entry": (edn(*WROTE, *READ_BACK) + "#_" + edn("1 ok read 2") + "; a comment", PASS),
    "EDN, keys of two types": (
        edn("0 invoke write [1 1]", "0 ok write [1 1]", '1 invoke read ["1" nil]', '1 ok read ["1" nil]'),
        (PASS, MALFORMED),
    ),
    "EDN, values of two types": (
        edn("0 invoke write :a", "0 ok write :a", "1 invoke read nil", '1 ok read ":a"'),
        (VIOLATION, MALFORMED),
    ),
    "EDN, another's completion": (edn("0 invoke write 1", "0 ok read 5"), (MALFORMED, INCOMPLETE)),
    "EDN, deeply nested": ("[" * 10**6, (MALFORMED, INCOMPLETE)),
    "EDN, endlessly discarded": (edn(*WROTE) + "#_" * 10**6, (MALFORMED, INCOMPLETE)),
    "EDN, endlessly tagged": (edn(*WROTE) + "#a " * 10**6, (MALFORMED, INCOMPLETE)),
}


def run(*command):
    """Within a minute and 8 GiB."""

    def limit():
        resource.setrlimit(resource.RLIMIT_DATA, (8 << 30, 8 << 30))

    return subprocess.run(command, capture_output=True, text=True, timeout=60, preexec_fn=limit)


def check(programs, text, scratch, *flags):
    # A check refuses a folder with a file that it did not write, as a tampering leaves.
    shutil.rmtree(scratch / "out", ignore_errors=True)
    (scratch / "history").write_text(text)
    command = [programs.faultline, "check", "--json", "--jobs=2", *flags]
    return run(*command, scratch / "history", "--out", scratch / "out")


def files_get_their_verdicts(programs, scratch):
    """A hostile file gets the promised exit code and fields, and the verifier bears it out"""
    broken = []
    for name, (text, codes) in CASES.items():
        checked = check(programs, text, scratch)
        code = checked.returncode
        if code not in (codes if isinstance(codes, tuple) else [codes]):
            broken.append(f"{name}: exit {code}: {checked.stdout[:200]}")
        elif code == MALFORMED:
            broken += [] if "history, line " in checked.stderr else [f"{name}: no line in {checked.stderr}"]
        elif not FIELDS <= json.loads(checked.stdout).keys():
            broken.append(f"{name}: a field is missing")
        elif ((verified := run(programs.verify, scratch / "out")).returncode == 0) == (code == INCOMPLETE):
            broken.append(f"{name}: the verifier says {verified.stdout}{verified.stderr}")
    return len(CASES), broken


LONG = [op(f, turn // 2, 2 * turn, 2 * turn + 1) for turn, f in enumerate(["write", "read"] * 20_000)]
#: One long key, and what it deserves if there is room and time for it.
LONG_KEYS = {"legal": (history(*LONG), PASS), "stale": (history(*LONG, op("read", 0, MOST, MOST)), VIOLATION)}
LIMITS = ("--key-memory=64KiB", "--key-timeout=1us")


def limits_are_owned_up_to(programs, scratch):
    """A key that runs out of time or memory is listed as unknown, and nothing calls that a pass"""
    broken = []
    for name, (text, deserved) in LONG_KEYS.items():
        if (code := check(programs, text, scratch).returncode) != deserved:
            broken.append(f"{name}, with no limit: exit {code}")
        for limit in LIMITS:
            checked = check(programs, text, scratch, limit)
            listed = [unknown["key"] for unknown in json.loads(checked.stdout)["unknown_keys"]]
            verified = run(programs.verify, scratch / "out").returncode
            if (checked.returncode, listed, verified) != (UNKNOWN, ["k"], OBJECTS):
                broken.append(f"{name}, with {limit}: exit {checked.returncode}, {listed}, {verified=}")
    return len(LONG_KEYS) * len(LIMITS), broken


ORDER = '["k",{"order":%s}]\n'
WITNESS = '["k",{"witness":{"ops":%s,"writes":[]}}]\n'
#: A history, and what then replaces files of its result.
TAMPERINGS = {
    "another history": (GOOD, {"history.jsonl": BAD}),
    "a healed history": (BAD, {"history.jsonl": GOOD}),
    "a history with a gap": (GOOD, {"history.jsonl": GOOD.replace('"1": 1', '"1": 2')}),
    "no evidence": (GOOD, {"evidence/keys.jsonl": ""}),
    "an empty order": (GOOD, {"evidence/keys.jsonl": ORDER % "[]"}),
    "an order against time": (GOOD, {"history.jsonl": BAD, "evidence/keys.jsonl": ORDER % "[[1,0],[0,0]]"}),
    "an order without the read": (GOOD, {"history.jsonl": BAD, "evidence/keys.jsonl": ORDER % "[[0,0]]"}),
    "an order with a write twice": (
        GOOD,
        {"history.jsonl": BAD, "evidence/keys.jsonl": ORDER % "[[0,0],[0,0]]"},
    ),
    "an order of strangers": (GOOD, {"evidence/keys.jsonl": ORDER % f"[[{MOST},{MOST}],[0,0],[1,0]]"}),
    "a witness that is not closed": (
        BAD,
        {"history.jsonl": GOOD, "evidence/keys.jsonl": WITNESS % "[[1,0]]"},
    ),
    "an empty witness": (BAD, {"evidence/keys.jsonl": WITNESS % "[]"}),
    "a violation called a pass": (BAD, {"result.json": lambda text: text.replace('"violation"', '"pass"')}),
    "a gentler witness": (BAD, {"result.json": lambda text: text.replace('"start": 20', '"start": 5')}),
    "nothing ok, called a pass": (
        CASES["nothing ok"][0],
        {"result.json": lambda text: text.replace('"invalid"', '"pass"')},
    ),
    "undrained, called a pass": (
        CASES["undrained"][0],
        {"result.json": lambda text: text.replace('"invalid"', '"pass"')},
    ),
    "no result": (GOOD, {"result.json": "{"}),
}
#: These must be accepted, or the others might be refused only for having been written by hand.
HONEST = {
    "a legal order": (GOOD, {"evidence/keys.jsonl": ORDER % "[[0,0],[1,0]]"}),
    "a true witness": (BAD, {"evidence/keys.jsonl": WITNESS % "[[0,0],[1,0]]"}),
}


def tampering_is_refused(programs, scratch):
    """`faultline-verify` refuses a result that was tampered with"""
    broken = []
    for name, (text, changes) in (TAMPERINGS | HONEST).items():
        check(programs, text, scratch)
        if "evidence/keys.jsonl" in changes:
            for block in (scratch / "out/evidence").rglob("*.bin"):
                block.unlink()
        for file, change in changes.items():
            path = scratch / "out" / file
            path.write_text(change(path.read_text()) if callable(change) else change)
        code = run(programs.verify, scratch / "out").returncode
        if code not in ((0,) if name in HONEST else (OBJECTS, CANNOT_READ)):
            broken.append(f"{name}: exit {code}")
    return len(TAMPERINGS), broken
