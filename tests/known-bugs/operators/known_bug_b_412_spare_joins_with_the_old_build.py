#!/usr/bin/env python3
"""After every member has been upgraded, `add-member` starts the spare with the oldest build, which etcd rightly refuses.

So a correct etcd is `invalid` in a plan that has both `builds` and `spares`. The control adds the spare before the upgrade.
"""

import shutil
from pathlib import Path

from rig import Run, action_at, control, finish, not_set_up, outcome

if not (shutil.which("etcd-v3.6.9") and shutil.which("etcd-v3.7.4")):
    not_set_up("this needs the two releases of examples/etcd-upgrade.toml")
PLAN = Path("examples/etcd-operator.toml").read_text().split("[faults]")[0].replace("{{ server }}", "{{ node.build }}")
PLAN = PLAN.replace("spares = 1", 'spares = 1\nready.heal = "8s"\nbuilds = ["etcd-v3.6.9", "etcd-v3.7.4"]')
PLAN = PLAN.replace('"90s"', '"20s"').replace("rate = 500", "rate = 100")


def plan(first, second):
    return PLAN + (action_at(1, first) + action_at(14, second)).replace(
        '"add-member", nodes = "all"', '"add-member", nodes = "n1"'
    )


control(plan("add-member", "upgrade"), "pass")
got = outcome(Run(plan("upgrade", "add-member")).result())
finish(got[0] == "pass", f"a spare that was added after the upgrade gave {got}")
