#!/usr/bin/env python3
"""A run flips one bit of a file that the store never reads, and saves its disks. In the run that starts from them, with no fault,
n1 aborts once for another reason, and that run passes.

Control: the same abort, from disks with no flip, is a store failure.
"""

import json

from rig import control, finish, not_set_up, refstore, run, summary, workload

STORE = 'tolerates = { damaged_disks = 1 }\nrepair = ["true"]\ninit = ["sh", "-c", "seq 2000 > /data/unused"]\n'
FLIP = '[[faults.scripts]]\nname = "flip"\nstart = "1s"\nsteps = [{ at = "0s", until = "300ms", fault.bit-flip = { nodes = "n1", bits = 1, files = ["*unused"] } }]\n'
ABORT = "if [ {{ node.number }} = 1 ] && mkdir /data/aborted; then (sleep 7; kill -ABRT $$) & fi;"


def store(before=""):
    wrapper = f"""command = ["sh", "-c", '{before} exec "$@"', "sh", """
    return refstore().replace("command = [", wrapper).replace("--data=/data", "--data=/data/db") + STORE


def from_saved_disks(faults):
    old = control(run(store() + workload('"register"', seconds=5) + faults + "[tester]\nsave_disks = true\n"), "pass")
    print("damage:", json.loads((old["folder"] / "disks/final/keys.json").read_text()).get("damage"))
    return run(store(ABORT) + f'start_from = "{old["folder"]}/disks/final"\n' + workload('"register"', seconds=10))


case = from_saved_disks(FLIP)
if not (case["folder"] / "logs/n1.exits.jsonl").read_text().strip():
    not_set_up("n1 did not abort")
control(from_saved_disks(""), "store-failure")
finish(case.get("verdict") != "pass", "the abort gave " + summary(case))
