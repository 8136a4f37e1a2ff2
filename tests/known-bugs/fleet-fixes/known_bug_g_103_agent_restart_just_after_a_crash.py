#!/usr/bin/env python3
"""A node of a fleet's hunt aborts, and DELAY (0.3) s later that machine's agent is restarted in the usual way. The machine is back
within seconds with its disk, but it deletes the run. The hunt must not pass.

In the control the restart comes 4 s after the abort.
"""

import os
import signal
import time

from fleetlab import NoSetUp, main, plan, send, until


def hunt(lab, out, delay):
    (lab.root / "plan.toml").write_text(plan(duration="10s", workload="rate = 100", tester=""))
    command = lab.command("hunt", "plan.toml", "--for=45s", "--jobs=1", f"--out={out}", *lab.entrance())
    until(
        "a load begins",
        lambda: any(
            " running\n" in log.read_text() for log in lab.root.glob("m*/.scratch/hunt-*/runs/1/logs/controller-*.log")
        ),
        pause=0.3,
    )
    time.sleep(3)
    machine = next(name for name in lab.names if list(lab.data(name).glob(".scratch/hunt-*/cluster-*")))
    send(lab.store_pids()[3], signal.SIGABRT)
    time.sleep(delay)
    lab.stop_agent(machine)
    lab.start_agent(machine)
    if command.wait(100) is None:
        raise NoSetUp(f"the {out} did not end")
    until("the hunt's files are gone", lambda: not list(lab.root.glob("m*/.scratch/hunt-*")), pause=0.5)
    return command.json()


def case(lab):
    lab.up(3, "--cores=1")
    result, control = hunt(lab, "case", float(os.environ.get("DELAY", 0.3))), hunt(lab, "control", 4)
    if control["verdict"] != "store-failure":
        raise NoSetUp(f"the control is {control['verdict']}: {control['problems']}; the case is {result['verdict']}")
    return (
        result["verdict"] == "pass",
        f"the hunt is a {result['verdict']}, with {result['verdicts']} {result['problems']}; with the restart 4 s later it is a store-failure",
    )


main(case)
