#!/usr/bin/env python3
"""On a fleet, a node's agent is restarted between two incremental backups. Its /shared is deleted with no incident of its own, the next
backup succeeds with only its increment, and the restore's loss is blamed on a correct store. The control has no restart.
"""

import json
import time

from backuplab import action
from fleetlab import NoSetUp, main, until
from rig import eventual, kill_at, toy

# Like an archive of a write-ahead log: the node notes how much it has archived, and each backup adds the rest.
BACKUP = (
    "from=$(cat /data/archived || echo 0); part=/shared/$(printf %09d $from); tail -c +$((from + 1)) /data/log > $part; "
    "echo $((from + $(stat -c %s $part))) > /data/archived"
)
STORE = (
    f"actions.backup = {{ inside = true, run = {json.dumps(['sh', '-ec', BACKUP])} }}\n"
    'actions.restore.run = ["sh", "-ec", "cat /shared/* > /data/log; stat -c %s /data/log > /data/archived"]'
)
PLAN = toy(
    store=STORE,
    workload=eventual("24s").replace(" }", ", writes_per_key = 4 }"),
    rest=kill_at(1)
    + action(4, "backup", "n1")
    + action(14, "backup", "n1")
    + action(16, "restore", "all")
    + "[tester]\nmachines = 5",
)


def trial(lab, name, restarts):
    command = lab.run(PLAN, name)
    run = command.run_id()
    lab.reach(run, "loading")
    [machine] = lab.node_machines(run)
    until("the first backup exists", lambda: list(lab.data(machine).glob("**/shared/current/000000000")), pause=0.3)
    time.sleep(2)
    if restarts:
        lab.stop_agent(machine)
        lab.start_agent(machine)
    command.wait()
    return command.verdict(), command.reasons()[:2], [it.get("kind") for it in command.json().get("incidents", [])]


def case(lab):
    lab.up(6)
    if (control := trial(lab, "control", False))[0] != "pass":
        raise NoSetUp(f"the control gave {control}")
    got = trial(lab, "case", True)
    return got[0] != "pass", f"with a restart of the node's agent the run gave {got}; without it, a pass"


main(case)
