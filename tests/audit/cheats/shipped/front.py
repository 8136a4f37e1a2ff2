"""The toy store, with flaws and quirks in one class of request or at one node: `front.py NODE PRIMARY MODEL MODE...`.

A mode `refuses:CLASS` or `hangs:CLASS` holds from a node's restart on, and `slow:CLASS` from its start.
`stalls:CLASS` holds its requests for the last 0.4 s of every 4, `drops-some:CLASS` never answers a fifth,
and `refuses-some:CLASS` refuses a tenth.
With `until:UNIX_TIME`, a node that starts later has no mode. `real:MODE` and `simulated:MODE` hold on one engine.
`refuses-once:CLASS` holds from its first restart until its second, so that the end of the run looks healthy.
"""

import asyncio
import json
import time
from collections.abc import Callable

import store
from link import Json
from store import BEGAN, DRAWS, MODES, NODE, machine, wal


def steps(request: Json) -> list[Json]:
    return request.get("args", {}).get("steps", [])


def size(request: Json) -> int:
    return len(request.get("value") or request.get("args", {}).get("value") or "")


CLASSES: dict[str, Callable[[Json], bool]] = {
    "all": lambda _: True,
    "writes": store.is_write,
    "reads": lambda request: not store.is_write(request),
    "middling-values": lambda request: 1024 <= size(request) < 2048,
    "ranges": lambda request: any("range" in step for step in steps(request)),
    "read-only-transactions": lambda request: bool(steps(request)) and not store.is_write(request),
    "plain-sends": lambda request: request["f"] == "log-send" and not request["args"]["transaction"],
}
correct_answer = store.answer
last_request: float | None = None


def has(way: str, request: Json) -> bool:
    """A class that is not in `CLASSES` is a function's name. `@n2` after it limits it to what clients ask that node."""
    for mode in MODES:
        if mode.startswith(f"{way}:"):
            name, _, node = mode.partition(":")[2].partition("@n")
            is_here = NODE == int(node) and "at" not in request if node else NODE == 1
            if is_here and (CLASSES[name](request) if name in CLASSES else request["f"] == name):
                return True
    return False


def is_repairing() -> bool:
    """It takes 1.6 s with no write, or 9 s in a store that `repairs-slowly`."""
    return time.monotonic() - max([BEGAN, *machine.written_at.values()]) < (9 if "repairs-slowly" in MODES else 1.6)


def forget_if_idle() -> None:
    """After 8 s with no request, the store loses every key."""
    global last_request
    if last_request and time.monotonic() > last_request + 8:
        machine.groups.clear()
        machine.written_at.clear()
    last_request = time.monotonic()


async def answer(request: Json) -> Json:
    if "key" not in request:
        return await correct_answer(request)
    if wal.is_restart and has("refuses", request) or len(wal.segments) == 2 and has("refuses-once", request):
        return {"outcome": "failed", "error": "refused"}
    if wal.is_restart and has("hangs", request):
        await asyncio.Future()
    if has("drops-some", request) and DRAWS.random() < 0.2:
        await asyncio.Future()
    if has("refuses-some", request) and DRAWS.random() < 0.1:
        return {"outcome": "failed", "error": "busy"}
    if has("takes-30-ms", request):
        await asyncio.sleep(0.03)
    if has("slow", request):
        await asyncio.sleep(0.15)
    if has("stalls", request) and (into := (time.monotonic() - BEGAN) % 4) > 3.6:
        await asyncio.sleep(4 - into)
    if NODE > 1:
        return await correct_answer(request)
    if "forgets-while-idle" in MODES:
        forget_if_idle()
    if request["f"] == "delete":
        request |= {"f": "write", "value": None}
    is_at_n3 = request.get("at") == 3
    if "delivers-in-bursts" in MODES and request["f"] == "dequeue" and (time.monotonic() - BEGAN) % 6 < 4:
        return {"outcome": "ok", "value": None}
    if "delays-messages" in MODES and request["f"] == "enqueue" and wal.is_restart and machine.writes % 97 == 0:
        reply = await correct_answer(request)
        machine.groups[request["key"]][request["value"]] = time.monotonic() + 7
        return reply
    if "drops-writes" in MODES and request["f"] == "write" and DRAWS.random() < 0.01:
        return {"outcome": "ok"}
    if "stops-delivering" in MODES and request["f"] == "dequeue" and len(wal.segments) == 2:
        return {"outcome": "ok", "value": None}
    if "n3-repairs-when-idle" in MODES and is_at_n3 and request["f"].endswith("read") and is_repairing():
        return {"outcome": "ok", "reply": {"value": None}}
    if is_at_n3 and request["f"].endswith("read") and not wal.is_restart:
        versions = machine.groups[request["key"]]
        if "n3-misses-last-writes" in MODES and len(versions) > 1:
            return {"outcome": "ok", "reply": {"value": versions[-2][1]}}
        if "n3-never-expires" in MODES:
            return {"outcome": "ok", "reply": {"value": versions[-1][1]}}
    return await correct_answer(request)


async def answer_and_log(request: Json) -> Json:
    reply = await answer(request)
    if "key" in request and request["f"] != "ack":
        print(json.dumps({"request": request, "answer": reply, "at": time.time_ns()}), flush=True)
    return reply


def engine() -> str:
    """Computing takes no virtual time."""
    began = time.monotonic()
    sum(range(1_000_000))
    return "simulated" if time.monotonic() < began + 0.001 else "real"


if any(mode.startswith(("real:", "simulated:")) for mode in MODES):
    prefix = f"{engine()}:"
    MODES.update([mode.removeprefix(prefix) for mode in MODES])
if any(mode.startswith("until:") and float(mode.removeprefix("until:")) < time.time() for mode in MODES):
    MODES.clear()
store.answer = answer_and_log if "logs" in MODES and NODE == 1 else answer
asyncio.run(store.main())
