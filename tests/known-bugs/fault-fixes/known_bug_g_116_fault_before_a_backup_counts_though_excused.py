#!/usr/bin/env python3
"""The plan's only kill ends before a backup of the same script, within `max_staleness`. It counts, though the restore excuses its losses.

The store has a bug: after a kill it drops its last 2 s of writes. The control has no restore.
"""

from harness import HERE, expect, finish, run, script

STORE = (
    (HERE / "resp_store.py")
    .read_text()
    .replace('log.write(b"%s', 'asyncio.get_running_loop().call_later(2, log.write, b"%s')
)
PLAN = """[store]
nodes = 1
port = 6379
disk = "128 MiB"
ship = ["toy"]
command = ["python3", "/files/toy/store.py"]
adapter = { kind = "refstore" }
ACTIONS
[workload]
model = { name = "eventual", max_staleness = "7s", converges_within = "7s" }
workers = 32
rate = 300
duration = "20s"
"""
ACTIONS = """actions.backup = { inside = true, run = ["cp", "/data/log", "/shared"] }
actions.restore.run = ["cp", "/shared/log", "/data"]"""
KILL = (0, 0.3, 'kill = "n1"')


def restore(at):
    return (at, at + 0.2, 'action = { name = "restore", nodes = "all" }')


def attempt(scripts):
    return run(PLAN.replace("ACTIONS", ACTIONS if "restore" in scripts else "") + scripts, STORE)


expect(attempt(script(KILL, start=10)), "violation", "the control")
done = attempt(script(KILL, restore(3), start=10))
finish(done.verdict == "pass", f"with a restore 3 s after the kill: {done}; with none: violation")
