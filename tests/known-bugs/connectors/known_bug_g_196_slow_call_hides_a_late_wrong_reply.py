#!/usr/bin/env python3
"""Every 5 s a store answers one read after 1.3 s with bytes that nobody wrote, and leaves the ten reads before it unanswered.

Those take the few places for calls in overtime, so a built-in adapter reads none of the damaged replies. In the control the others are answered.
"""

from pathlib import Path

from rig import control, finish, not_set_up, run, summary, workload

BUG = """
due, dropped = started + 4, 0


async def answer(verb, key=None, *rest):
    global due, dropped
    if verb == b"GET" and key in registers and due < time.monotonic() < started + 16:
        dropped += 1
        if dropped <= DROPS:
            await asyncio.sleep(60)
        else:
            due, dropped = due + 5, 0
            await asyncio.sleep(1.3)
            print("DAMAGED", flush=True)
            return b"$16\\r\\nZZZZZZZZZZZZZZZZ\\r\\n"
    return await honest(verb, key, *rest)


async def honest("""
STORE = Path(__file__).with_name("toy_store.py").read_text().replace("async def answer(", BUG)
PLAN = """[store]
nodes = 1
port = 6379
disk = "128 MiB"
ship = ["store.py"]
command = ["/usr/bin/python3", "/files/store.py"]
adapter = { kind = "refstore" }
""" + workload(
    '"register"', "keys = 10\nmix = { read = 1, write = 1 }\n[faults]\nkinds = []", seconds=18, rate=200, workers=32
)

control(run(PLAN, {"store.py": STORE.replace("DROPS", "0")}), "violation")
case = run(PLAN, {"store.py": STORE.replace("DROPS", "10")})
damaged = (case["folder"] / "logs/n1.log").read_text().count("DAMAGED") or not_set_up(
    "nothing was damaged: " + summary(case)
)
finish(case["verdict"] != "pass", f"{damaged} late replies were damaged: {summary(case)}")
