#!/usr/bin/env python3
"""A driver aborts while its machine is cut off for 3 s, and that machine's agent is restarted before the cut ends.
The machine comes back with its disk, and the run passes. Control: the same with no restart is no pass.
"""

import signal
import time

from fleetlab import NoSetUp, main, plan, say, send, shell


def trial(lab, name, restarts):
    command = lab.run(plan(duration="25s", workload="rate = 100"), name)
    run = command.run_id()
    lab.reach(run, "loading")
    time.sleep(3)
    nodes = lab.node_machines(run)
    driver, machine = min(lab.roles(run, "driver").items(), key=lambda role: role[1] in nodes)
    pid = lab.pid(run, driver)
    lab.cable(machine, False)
    send(pid, signal.SIGABRT)
    time.sleep(2)
    if restarts:
        lab.stop_agent(machine, signal.SIGKILL)
        # A reboot would drop what the kernel has yet to send.
        shell(" ".join(lab.networks[machine]) + " ss --kill --tcp state all dport = :2379 > /dev/null")
    time.sleep(1)
    lab.cable(machine, True)
    if restarts:
        lab.start_agent(machine)
    command.wait(150)
    say(name, command.verdict(), command.reasons())
    return command.verdict(), command.reasons()


def case(lab):
    lab.up(6, wired=True)
    got, control = trial(lab, "case", True), trial(lab, "control", False)
    if "ABRT" not in str(control) and "crash" not in str(control):
        raise NoSetUp(f"the control gave {control}")
    return got[0] == "pass", f"with the restart the run gave {got}"


main(case)
