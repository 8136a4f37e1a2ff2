"""Holds what a replay shows of a simulated run against that run's history: its packets, its disks and where it stops."""

import ipaddress
import json
import struct
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from case import PASS, VIOLATION, Attempt, Bench, Case, Json, Outcome, Simulating, named, unless
from disks import COLD_KEYS
from logged import MODELS, differences, lines, plain
from obligations import front

PORT = 7000
NODES = {ipaddress.ip_address(f"198.18.0.{number}").packed for number in (1, 2, 3)}
NANOSECOND_PCAP = b"\xa1\xb2\x3c\x4d"
LOSES_WRITES = front("loses-tail", workload=COLD_KEYS)
Endpoint = tuple[bytes, int]
#: Yields each way in which a replay of the bench's run contradicts this history.
Inspection = Callable[[Bench, list[Json]], Iterator[str]]


def segments(path: Path) -> Iterator[tuple[int, Endpoint, Endpoint, int, bool, bytes]]:
    """Each TCP segment's time in nanoseconds, its ends, its sequence number, whether it is a SYN, and its bytes."""
    data, at = path.read_bytes(), 24
    order = ">" if data[0] == NANOSECOND_PCAP[0] else "<"
    unit = 1 if NANOSECOND_PCAP in (data[:4], data[3::-1]) else 1000
    while at < len(data):
        seconds, fraction, length, _ = struct.unpack_from(f"{order}4I", data, at)
        packet, at = data[at + 30 : at + 16 + length], at + 16 + length
        if packet[9] == 6:
            source, destination, sequence, _, words, flags = struct.unpack_from(">HHIIBB", packet, 20)
            ends = (packet[12:16], source), (packet[16:20], destination)
            yield seconds * 10**9 + fraction * unit, *ends, sequence, bool(flags & 2), packet[20 + 4 * (words >> 4) :]


def exchanges(path: Path) -> list[Json]:
    """The clients' operations and their answers, as `logged.differences` takes them."""
    expected, unread, found, waiting = {}, defaultdict(bytes), [], {}
    for time, source, destination, sequence, is_syn, payload in segments(path):
        flow = source, destination
        if is_syn:
            expected[flow], unread[flow] = (sequence + 1) % 2**32, b""
        if not payload or sequence != expected.get(flow) or {source[0], destination[0]} <= NODES:
            continue
        expected[flow] = (sequence + len(payload)) % 2**32
        *whole, unread[flow] = (unread[flow] + payload).split(b"\n")
        for message in map(json.loads, whole):
            if destination[1] != PORT:
                waiting.pop((destination, source, message["id"]), {}).update(answer=message, answered=time)
            elif "key" in message and message["f"] != "ack":
                found.append({"request": message, "answer": {"outcome": "unknown"}, "at": time})
                waiting[*flow, message["id"]] = found[-1]
    return found


def capture(model: str) -> Inspection:
    def inspect(bench: Bench, history: list[Json]) -> Iterator[str]:
        if not bench.command("replay", "run", "--pcap=all.pcap").result.get("identical"):
            yield "the capture changed the run"
        log = exchanges(bench.folder / "all.pcap")
        yield from differences(log, history, model)
        writes = {op["value"]: op for op in history if op["f"] in ("write", "append", "enqueue") and "value" in op}
        for each in log:
            op = writes.get(plain(each["request"].get("value")))
            # The capture rounds down to a microsecond.
            if op and op["outcome"] == "ok" and not op["start"] - 1000 < each["at"] <= each["answered"] <= op["end"]:
                yield f"{op} was sent at {each['at']}, and answered at {each['answered']}"

    return inspect


def disks(bench: Bench, history: list[Json]) -> Iterator[str]:
    """Before n1's kill, while it is down, and after it. Its log has each write that was acknowledged, and none to come."""
    writes = [op for op in history if op["f"] == "write"]
    for time in (2_000_000_001, 4_300_000_000, 7_000_000_000):
        folder = bench.folder / f"disks-{time}"
        replay = bench.command("replay", "run", f"--until={time}ns", f"--save-disks={folder}").result
        if (replay.get("identical"), replay.get("stopped_at")) != (True, time):
            yield f"no exact stop at {time}: {replay}"
        records = [record for path in folder.glob("n1/data/*.wal") for record in lines(path)]
        saved = {plain(record["value"]) for record in records if record.get("f") == "write"}
        acknowledged = {op["value"] for op in writes if op["outcome"] == "ok" and op["end"] < time}
        if not acknowledged or not acknowledged <= saved <= {op["value"] for op in writes if op["start"] < time}:
            yield f"the disk at {time} has {len(saved)} writes, of {len(acknowledged)} that were acknowledged"


def stop_at_the_violation(bench: Bench, _: list[Json]) -> Iterator[str]:
    violations = json.loads((bench.folder / "run/result.json").read_text())["violations"]
    end, skew = min(
        max((op["end"], op.get("skew_ns", 0)) for op in each["witness"] if "end" in op) for each in violations
    )
    replay = bench.command("replay", "run", "--until=violation")
    if replay.verdict != "violation" or abs(end - replay.result["stopped_at"]) > skew:
        yield f"the first witness ends at {end}: {replay}"


def looking_changes_nothing(bench: Bench, _: list[Json]) -> Iterator[str]:
    """Each stop uses every way of looking at once. What an earlier stop lists, a later one must begin with."""

    def files() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in (bench.folder / "run").rglob("*") if path.is_file()}

    before, earlier = files(), []
    result = json.loads(before[bench.folder / "run/result.json"])
    for stop in ("1.5s", "4.2s", "6s"):
        saving = [f"--save-disks=at-{stop}", f"--save-cores=at-{stop}", f"--pcap={stop}.pcap"]
        replay = bench.command("replay", "run", f"--until={stop}", "--timeline", "--probe=fsync", *saving)
        if replay.verdict != result["verdict"] or not replay.result["identical"] or not replay.result["cores"]:
            yield f"at {stop} the replay is {replay.verdict}: {str(replay.result)[:300]}"
        listed = [(each["at"], each["host"], each["kind"]) for each in replay.result["timeline"]]
        if len(listed) <= len(earlier) or listed[: len(earlier)] != earlier:
            yield f"the timeline until {stop} does not go on from the one before"
        earlier = listed
    if files() != before:
        yield "looking changed the run's folder"
    if bench.command("replay", "run").result["trace"] != result["trace"]:
        yield "the trace has changed"


def replay_of_another_build(bench: Bench) -> Outcome:
    """The copy of the store in the run's folder loses one write more, so no look at it may pass for the run's."""
    bench.run(LOSES_WRITES, "--engine", "simulated")
    (copy,) = (bench.folder / "run/simulation/files").rglob("store.py")
    copy.write_text(copy.read_text().replace("records[-30:]", "records[-31:]"))
    return bench.command("replay", "run", "--until=7s", "--save-disks=disks")


def inspected(plan: str, inspect: Inspection) -> Attempt:
    def attempt(bench: Bench) -> Outcome:
        outcome = bench.run(plan, "--engine", "simulated")
        bench.command("export", "run", "--to=jsonl", "--out=history.jsonl")
        return unless(inspect(bench, [line for line in lines(bench.folder / "history.jsonl") if "f" in line]), outcome)

    return Simulating(attempt)


CASES = named("replay", [
    *(
        Case(f"capture-{model}", PASS, inspected(front("", model, MODELS[model]), capture(model)))
        for model in ("register", "append", "fifo-queue", "at-least-once-queue", "log", "transaction")
    ),
    Case("disks", PASS, inspected(front(""), disks)),
    Case("until-violation", VIOLATION, inspected(LOSES_WRITES, stop_at_the_violation)),
    Case("looking-at-a-pass", PASS, inspected(front("fsync"), looking_changes_nothing)),
    Case("looking-at-a-violation", VIOLATION,
         inspected(front("fsync loses-tail", workload=COLD_KEYS), looking_changes_nothing)),
    Case("looking-at-another-build", {"exit 70"}, Simulating(replay_of_another_build)),
])  # fmt: skip
