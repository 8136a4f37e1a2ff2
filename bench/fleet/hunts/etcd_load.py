"""The load on etcd with every agent hunting, beside that of 30 runs."""

import time

from fleet import HERE, LocalFleet, figures, result_of, say, wait_until

WINDOW_S = 10
START_LIMIT_S = 120
RUN_OVERHEAD_S = 2


def measure(fleet: LocalFleet) -> dict[str, float]:
    began, before = time.monotonic(), fleet.etcd_counters()
    time.sleep(WINDOW_S)
    after, elapsed = fleet.etcd_counters(), time.monotonic() - began
    return {f"{name}_per_s": round((after[name] - before[name]) / elapsed, 1) for name in after}


def compare(fleet: LocalFleet, runs: int, clusters: int, seconds: int) -> None:
    say({"stage": "idle", "agents": len(fleet.agents), **measure(fleet)})
    # etcd's load follows a run's processes and not its rate, so these small runs understate a night's.
    users = [fleet.start("run", HERE.parent / "small.toml", "--rate=20", "--duration=1h") for _ in range(runs)]
    progress = fleet.folder / "progress.log"
    wait_until(lambda: progress.read_text().count("no longer needs this machine") == runs, START_LIMIT_S)
    time.sleep(10)
    of_runs = measure(fleet)
    say({"stage": "runs", "running": sum(user.poll() is None for user in users), **of_runs})
    for user in users:
        user.terminate()
    for user in users:
        user.communicate()

    # One machine can't carry a cluster for each agent. The few clusters have short runs instead, so that runs end about
    # as often as if each agent had one a minute. Only that rate and the number of hunters reach etcd.
    load_s = max(3, 60 * clusters // len(fleet.agents) - RUN_OVERHEAD_S)
    hunt = fleet.start("hunt", HERE / "light.toml", f"--for={seconds}s", f"--duration={load_s}s")
    start_s = wait_until(lambda: len(fleet.hunters()) == len(fleet.agents), START_LIMIT_S)
    windows = []
    while len(windows) < max(1, (seconds - start_s) // WINDOW_S - 1):
        windows.append({"hunters": len(fleet.hunters()), **measure(fleet)})
    worst = {name: max(window[name] for window in windows) for name in of_runs}
    fewest = min(window["hunters"] for window in windows)
    say({"stage": "hunt", "hunters": fewest, "start_s": round(start_s), **worst, **figures(result_of(hunt))})
    say({name.replace("per_s", "ratio"): round(worst[name] / of_runs[name], 2) for name in of_runs})
