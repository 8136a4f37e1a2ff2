#!/usr/bin/env python3
"""An archived violation has lost one log for good, and etcd is then restored from an older backup. The run never gets its entry back,
so it is neither listed nor repaired, and the loss of its two copies, far apart, loses it. The control has lost no log.
"""

import shutil
import time

from fleetlab import NoSetUp, main, plan, until


def archived(lab, name):
    command = lab.run(plan(bug="dropped-write:1/20", duration="3s"), name)
    run = command.run_id()
    if command.wait() != 1:
        raise NoSetUp(f"the run gave {command.verdict()}")
    until("the machines prune the run", lambda: not list(lab.root.glob(f"m*/runs/red/{run}")), pause=0.5)
    return run


def case(lab):
    lab.up(8, "--keep=2s")
    lab.etcdctl("snapshot", "save", lab.root / "backup", check=True)
    control, run = archived(lab, "control"), archived(lab, "case")
    for log in list(lab.root.glob(f"m*/archive/red/{run}/*/logs/n1.log")):
        log.unlink()
    lab.etcd.kill()
    lab.etcd.wait()
    shutil.rmtree(lab.root / "etcd")
    lab.etcdctl(
        "snapshot",
        "restore",
        lab.root / "backup",
        f"--data-dir={lab.root}/etcd",
        "--name=one",
        "--initial-cluster=one=http://127.0.0.1:2380",
        "--initial-advertise-peer-urls=http://127.0.0.1:2380",
        check=True,
    )
    lab.start_etcd()
    time.sleep(15)
    lab.await_fleet()
    for copies in zip(*(list(lab.root.glob(f"m*/archive/red/{each}")) for each in (control, run))):
        for copy in copies:
            shutil.rmtree(copy)
        time.sleep(12)  # Six times --keep, where three are promised.
    listing = lab.fleet("runs")
    listing.wait()
    fetches = [lab.fleet("fetch", each, f"--out={each}") for each in (control, run)]
    if fetches[0].wait() != 0:
        raise NoSetUp(f"the control's fetch gave {fetches[0].verdict()}")
    fetches[1].wait()
    return not (
        lab.root / run / "result.json"
    ).exists(), f"the fetch gave {fetches[1].verdict()}; `fleet runs` lists the run: {run in listing.out.read_text()}"


main(case)
