"""A toy store for every model: `store.py NODE PRIMARY MODEL MODE...`.

Node 1 logs each write and applies it, and the others pass their requests on to it.
"""

import asyncio
import contextlib
import itertools
import os
import random
import signal
import sys
import time
import zlib
from collections.abc import Callable
from pathlib import Path

from link import MAX_LINE, PORT, Json, Link, serve
from machines import MACHINES
from promises import PROMISES
from wal import Wal

NODE, PRIMARY, MODES = int(sys.argv[1]), sys.argv[2], set(sys.argv[4:])
READS = ("read", "read-list", "poll", "consume", "committed", "open", "watch-watch", "scan")
machine, wal, primary = (MACHINES | PROMISES)[sys.argv[3]](MODES), Wal(MODES), Link(PRIMARY)
checkpoints: set[str] = set()
aborted_groups: set[str] = set()
held_writes: dict[str, Json] = {}
withheld: set[str] = set()
finally_polled: set[str] = set()
last_deliveries: dict[str, Json] = {}
abandoned_queue: str | None = None
is_under_load = False
last_request: float | None = None
resumed: float | None = None
BEGAN = time.monotonic()
# A random draw would sometimes accept as large a share of the commits as `store.min_success` asks for.
COMMITS = itertools.count(1)
DRAWS = random.Random(NODE)


def execute(request: Json) -> Json:
    request["now"] = time.time() if "wall-clock" in MODES else time.monotonic()
    if request["is_write"]:
        try:
            wal.append(request)
        except OSError:
            os._exit(1)
    return machine.apply(request)


def recover() -> None:
    records = wal.recover()
    if "loses-tail" in MODES:
        del records[-30:]
    if wal.is_restart:
        records.append({"restart": time.monotonic()})
        wal.append(records[-1])
    for record in records:
        machine.restart(record["restart"]) if "restart" in record else machine.apply(record)


def is_write(request: Json) -> bool:
    if request["f"] == "transaction-txn":
        return any("append" in step or "cas" in step for step in request["args"]["steps"])
    return not request["f"].endswith(READS)


def is_overloaded() -> bool:
    if "serves-in-bursts" in MODES:
        return time.monotonic() % 1.5 > 0.12
    return "serves-at-random" in MODES and DRAWS.random() < 0.85


def outage_left() -> float:
    """The limit is 8 s."""
    return BEGAN + 5.6 * ("returns-in-time" in MODES) + 11.2 * ("returns-too-late" in MODES) - time.monotonic()


def is_late_in_the_run() -> bool:
    return wal.is_restart or time.monotonic() > BEGAN + 7


def aborted_read(request: Json) -> Json | None:
    """Aborts one transaction of a group, once that has read the first value which some key ever held."""
    if not MODES & {"aborts-a-read", "aborts-a-final-read"} or request["key"] in aborted_groups:
        return None
    written = [step[kind]["key"] for step in request["args"]["steps"] for kind in ("append", "cas") if kind in step]
    # A group has 8 keys, and its final read after the last heal writes key 10.
    is_due = 10 in written if "aborts-a-final-read" in MODES else written and max(written) < 8
    states = [state for _, state in machine.groups[request["key"]] if state]
    if not is_due or not states:
        return None
    aborted_groups.add(request["key"])
    key, values = min(states[0].items())
    received = [{"key": key + ("at-another-key" in MODES), "value": values[0]}]
    return {"outcome": "failed", "error": "aborted", "received": received}


def seconds_since_first_pause(request: Json) -> float:
    """Takes 1.5 s without a request of the load for a pause."""
    global last_request, resumed
    now = time.monotonic()
    if last_request and not resumed and now - last_request > 1.5:
        resumed = now
    if "key" in request and machine.writes > 50:
        last_request = now
    return now - resumed if resumed else float("inf")


def refill_an_abandoned_queue(key: str, reply: Json) -> Json:
    """Makes the load abandon an empty audit queue, which says once that it is empty, and then repeats a delivery."""
    global abandoned_queue
    if reply.get("value"):
        last_deliveries[key] = reply
    elif key in withheld:
        withheld.remove(key)
        return last_deliveries.pop(key)
    elif key in last_deliveries and key == abandoned_queue:
        withheld.add(key)
    elif key in last_deliveries and not abandoned_queue and int(key[1:]) >= 4:
        abandoned_queue = key
        return {"outcome": "unknown", "error": "no reply"}
    return reply


async def answer(request: Json) -> Json:
    global is_under_load
    is_under_load |= "key" in request
    if "slow-last-consumes" in MODES and request.get("key") == "k1":
        if request["f"] == "log-poll" and request["args"].get("final") and is_late_in_the_run():
            finally_polled.add(request["key"])
        if request["f"] == "log-consume" and "at" not in request:
            reply = await answer(request | {"at": NODE})
            await asyncio.sleep(3 if finally_polled else 0)
            return reply
    request.setdefault("at", NODE)
    if NODE == 2 and "n2-returns-broken" in MODES and wal.is_restart and request["f"] != "prepare":
        return {"outcome": "failed", "error": "broken"}
    if NODE > 1 and "key" in request:
        if "followers-refuse" in MODES or "read-only-followers" in MODES and is_write(request):
            return {"outcome": "failed", "error": "not the primary"}
    if NODE > 1:
        return await primary.ask(request, 60 if "followers-wait-long" in MODES else 0.8)
    # The store is ready only after the last request that it loses.
    if "loses-paused-requests" in MODES:
        since = seconds_since_first_pause(request)
        if "key" not in request and since < 0.6:
            return {"outcome": "failed", "error": "resuming"}
        is_spared = "key" not in request or "first-driver-only" in MODES and int(request["key"][1:]) >= 10**9
        if not is_spared and (since < 0.5 or resumed and "stays-hung" in MODES):
            await asyncio.sleep(12)
            return {"outcome": "unknown", "error": "lost"}
    match request["f"]:
        case "prepare":
            return {"outcome": "ok"}
        case "is-under-load":
            return {"outcome": "ok" if machine.writes else "failed"}
        case "action":
            checkpoints.add(name := str(time.time()))
            if "checkpoint-drops-keys" in MODES:
                machine.groups.clear()
            if "checkpoint-empties-the-log" in MODES:
                os.ftruncate(wal.file, 0)
                os.lseek(wal.file, 0, os.SEEK_SET)
            return {"outcome": "ok", "output": name}
        case "probe":
            return {"outcome": "ok" if request["output"] in checkpoints else "failed", "error": "absent"}
    request["is_write"] = is_write(request)
    is_stored = request["is_write"] and request["f"] not in ("dequeue", "ack")
    if wal.is_restart and "key" in request and (left := outage_left()) > 0:
        if "hangs" not in MODES:
            return {"outcome": "failed", "error": "recovering"}
        await asyncio.sleep(left)
    if wal.is_restart and "key" in request and is_overloaded():
        if "hangs" not in MODES:
            return {"outcome": "failed", "error": "overloaded"}
        await asyncio.sleep(1)
    if wal.is_restart and zlib.crc32(request.get("key", "").encode()) % 3 == 0:
        if "read-only-shard" in MODES and is_stored:
            return {"outcome": "failed", "error": "the shard is read-only"}
        if "busy-shard" in MODES and request["f"] == "lock-acquire":
            return {"outcome": "ok", "reply": "busy"}
        if "late-reads" in MODES and time.monotonic() < BEGAN + 16 and not request["is_write"]:
            return {"outcome": "failed", "error": "the shard can't be read"}
    if wal.is_restart and "busy-first-locks" in MODES and request["f"] == "lock-acquire":
        if int(request["key"][1:]) % 10**9 < 8:
            return {"outcome": "ok", "reply": "busy"}
    # Topic k1 is a long one, and so is in use throughout.
    if wal.is_restart and request.get("key") == "k1":
        if "shard-without-transactions" in MODES and request["f"] == "log-send" and request["args"]["transaction"]:
            return {"outcome": "failed", "error": "no coordinator"}
        if "shard-without-transactional-commits" in MODES and request["f"] == "log-send":
            if (request["args"]["transaction"] or {}).get("commit"):
                return {"outcome": "failed", "error": "no coordinator"}
        is_unreadable = "unreadable-group" in MODES or "late-group" in MODES and time.monotonic() < BEGAN + 20
        if is_unreadable and not request["is_write"] and request["f"] != "log-open":
            return {"outcome": "failed", "error": "the group can't be read"}
        is_late = "late-commits" in MODES and time.monotonic() < BEGAN + 16
        if ("shard-without-commits" in MODES or is_late) and request["f"] == "log-commit":
            return {"outcome": "failed", "error": "no coordinator"}
    if "refuses-most-commits" in MODES and request["f"] == "log-commit" and next(COMMITS) % 5:
        return {"outcome": "failed", "error": "busy"}
    if "refuses-some-settled-reads" in MODES and request["f"] == "eventual-settled-read" and DRAWS.random() < 0.4:
        return {"outcome": "failed", "error": "busy"}
    is_read = request["f"] in ("eventual-read", "eventual-settled-read")
    if "n3-empty-until-restart" in MODES and not wal.is_restart and is_read:
        if request["at"] == 3:
            return {"outcome": "ok", "reply": {"value": None}}
    if "lags-under-load" in MODES and max(machine.written_at.values(), default=0.0) > time.monotonic() - 0.2:
        if is_read and request["at"] == 3:
            return {"outcome": "ok", "reply": {"value": None}}
        if request["f"] == "log-committed":
            return {"outcome": "ok", "reply": {"committed": {"offsets": []}}}
    if "holds-writes" in MODES and request["f"] == "eventual-write" and len(held_writes) < 4:
        held_writes[request["key"]] = request
        return {"outcome": "unknown", "error": "queued"}
    if request["f"] == "eventual-settled-read" and request["key"] in held_writes and request["at"] == 3:
        if "only-at-n3" in MODES:
            return {"outcome": "ok", "reply": held_writes[request["key"]]["args"]}
        execute(held_writes.pop(request["key"]))
    if "refuses-half" in MODES and DRAWS.random() < 0.5:
        return {"outcome": "failed", "error": "busy"}
    if "slow-polls" in MODES and request["f"] == "log-poll":
        await asyncio.sleep(0.01)
    if request["is_write"] and "applies-late" in MODES and DRAWS.randrange(31) == 0:
        asyncio.get_running_loop().call_later(0.3, execute, request)
        return {"outcome": "unknown", "error": "queued"}
    if "reads-late" in MODES and request["f"] == "set-read" and request["at"] == 1 and len(withheld) < 3:
        if len(machine.groups[request["key"]]) > 4:
            withheld.add(request["key"])
            reply = execute(request)
            await asyncio.sleep(request["timeout_ms"] / 1000 + 0.3)
            return reply | {"reply": {"values": []}} if "stale" in MODES else reply
    if aborted := aborted_read(request):
        return aborted
    if "repeats-a-message-once" in MODES and request["f"] == "ack":
        return {"outcome": "failed", "error": "no such receipt"}
    if "repeats-a-message-once" in MODES and request["f"] == "dequeue" and not withheld:
        delivered = last_deliveries.get(request["key"])
        if delivered and time.monotonic() > BEGAN + 3:
            withheld.add(request["key"])
            return delivered | {"receipt": "stale"}
        if (reply := execute(request)).get("value"):
            last_deliveries.setdefault(request["key"], reply)
        return reply
    reply = execute(request)
    if "refills-an-abandoned-queue" in MODES and request["f"] == "dequeue":
        return refill_an_abandoned_queue(request["key"], reply)
    if "n3-lacks-offsets" in MODES and request["f"] == "log-committed" and request["args"].get("final"):
        # A final read that asks just one node never sees the loss.
        if request["at"] == 3 and request["key"] in finally_polled:
            return reply | {"reply": {"committed": {"offsets": []}}}
        finally_polled.add(request["key"])
    if "drops-a-replica" in MODES and request["f"] == "log-open":
        replicas = [0, 1] if wal.is_restart else [0, 1, 2]
        return reply | {"reply": {"opened": {"replicas": [replicas] * request["args"]["partitions"]}}}
    if "withholds-grants" in MODES and request["at"] == 1 and len(withheld) < 3 and "granted" in reply["reply"]:
        lock = machine.groups[request["key"]]
        if lock.resource is None and int(request["key"][1:]) % 10**9 >= 8:
            withheld.add(request["key"])
            lock.expires_at += 3600
            await asyncio.Future()
    return reply


def crash(message: str = "") -> None:
    print(message, file=sys.stderr, flush=True)
    os.abort()


def fill_disk() -> None:
    with contextlib.suppress(OSError), open("/data/filler", "wb", buffering=0) as filler:
        for _ in range(64):
            filler.write(b"x" * (1 << 20))


def later(seconds: float, trouble: Callable[..., object], *arguments: object) -> None:
    """Also waits for the load, since a crash during a slow start would make the run invalid."""
    loop = asyncio.get_running_loop()
    if is_under_load:
        loop.call_later(seconds, trouble, *arguments)
    else:
        loop.call_later(0.1, later, max(seconds - 0.1, 0.5), trouble, *arguments)


def plan_trouble() -> None:
    """What node 3 does besides serving."""
    start = len(wal.segments)
    if "panics" in MODES and start == 1:
        later(3, crash, "panic: the known bug")
    if "then-aborts" in MODES and start == 2:
        later(1, crash)
    if "then-panics-anew" in MODES and start == 2:
        later(1, crash, "panic: a new bug")
    if "warns" in MODES:
        print("caught a panic: the known bug", file=sys.stderr, flush=True)
    if "warns-late" in MODES and start == 1:
        later(2.5, lambda: print("caught a panic: the known bug", file=sys.stderr, flush=True))
    if "panics-anew" in MODES and start == 1:
        later(3, crash, "panic: a new bug")
    if "blames-host" in MODES and start == 1:
        later(3, crash, "faultline: machine local had a full disk\nNo space left on device")
    if "fills-disk" in MODES and start == 1 + ("panics" in MODES):
        later(2, fill_disk)
    if "leaks-memory" in MODES and start == 1:
        later(3, lambda: checkpoints.add("x" * (300 << 20)))
    if "exits-quietly" in MODES and start == 1:
        later(3, os._exit, 0)


def handle_sigterm() -> None:
    """On every node, since a short run restarts only some."""
    if "crashes-on-sigterm" in MODES:
        signal.signal(signal.SIGTERM, lambda *_: os.kill(os.getpid(), signal.SIGSEGV))
    if "ignores-sigterm" in MODES:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
    if "slow-sigterm" in MODES:
        signal.signal(signal.SIGTERM, lambda *_: asyncio.get_running_loop().call_later(1, os._exit, 0))


def administer(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """An operator action that takes a connection, and no request."""
    if "admin-drops-keys" in MODES:
        machine.groups.clear()
    writer.close()


def format_disk() -> None:
    """Takes more than the 60 file operations among which a first start is crashed."""
    if "cannot-resume-formatting" in MODES and Path("/data/part-0").exists() and not Path("/data/part-79").exists():
        crash("fatal: the disk is half formatted")
    for part in range(80):
        Path(f"/data/part-{part}").touch()


async def main() -> None:
    if "formats" in MODES:
        format_disk()
    if "counts-files" in MODES:
        print(f"starts with {len(wal.segments)} log files", file=sys.stderr, flush=True)
    recover()
    if "admin-port" in MODES:
        await asyncio.start_server(administer, "0.0.0.0", PORT + 1)
    handle_sigterm()
    if NODE == 3:
        plan_trouble()
    if "never-returns" in MODES and wal.is_restart or "needs-init" in MODES and not Path("/data/ready").exists():
        await asyncio.Future()
    server = await asyncio.start_server(
        lambda reader, writer: serve(reader, writer.write, answer), "0.0.0.0", PORT, limit=MAX_LINE
    )
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(main())
