#!/usr/bin/env python3
"""A planned kill interrupts `repair`. It is then run again on the disk as it is, where the guide's own `rm -r` fails because its work is
done. The node is never started again, and a correct store's run is invalid. In the control the kill comes after the repair.
"""

from plans import refstore
from rig import Run, control, finish, outcome

CHECKSUM = "[ -e /data/index ] || seq 1000 > /data/index; sync /data/index; seq 1000 | cmp - /data/index;"
STORE = '''tolerates = { damaged_disks = 1, repairs = true }
repair = ["sh", "-ec", "rm -r /data/index; sleep 2"]
ready.heal = "8s"'''


def plan(second):
    return refstore(
        before=CHECKSUM,
        store=STORE,
        duration="14s",
        rest=f'''[[faults.scripts]]
name = "damage, then a kill"
start = "2s"
steps = [
    {{ at = "0s", until = "300ms", fault.bit-flip = {{ nodes = "n1", bits = 1, files = ["index"] }} }},
    {{ at = "{second}500ms", until = "{second}800ms", fault.kill = "n1" }},
]
[tester]
final_reads_timeout = "8s"''',
    )


control(plan(5), "pass")
got = outcome(Run(plan(1)).result())
finish(got[0] == "pass", f"a kill during the repair gave {got}")
