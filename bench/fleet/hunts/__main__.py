"""Benchmarks of hunts on a fleet. Each prints JSON lines. Those that start a fleet on this machine need root and etcd.

python3 bench/fleet/hunts --fleet AGENTS --credentials DIR scaling 1 50
python3 bench/fleet/hunts --fleet AGENTS --credentials DIR blind single-runs.jsonl
python3 bench/fleet/hunts scaling 1 28    # with no --fleet, each agent gets one core of this machine
python3 bench/fleet/hunts etcd --machines 1000
python3 bench/fleet/hunts losses --bug none
"""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import etcd_load
import losses
import throughput
from fleet import HERE, Fleet, LocalFleet, local_fleet


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=HERE.parents[2] / "target/release/faultline")
    parser.add_argument("--fleet", metavar="AGENTS", help="of one-core machines, for `scaling` and `blind`")
    parser.add_argument("--credentials", type=os.path.abspath, metavar="DIR")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="keep the logs and the hunts' folders here")
    benchmarks = parser.add_subparsers(dest="benchmark", required=True)
    scaling = benchmarks.add_parser("scaling", help="clusters at once, and episodes an hour")
    scaling.add_argument("sizes", type=int, nargs="+", metavar="MACHINES")
    scaling.add_argument("--seconds", type=int, default=600)
    blind = benchmarks.add_parser("blind", help="the hardest quarter of the blind bugs, with five minutes for each")
    blind.add_argument("single_runs", type=Path, nargs="+", metavar="JSONL", help="from bench/blind/score")
    blind.add_argument("--machines", type=int, default=50)
    blind.add_argument("--seeds", type=int, default=1)
    etcd = benchmarks.add_parser("etcd", help=etcd_load.__doc__)
    etcd.add_argument("--machines", type=int, default=1000)
    etcd.add_argument("--clusters", type=int, default=150, help="as many as this machine's cores carry")
    etcd.add_argument("--runs", type=int, default=30)
    etcd.add_argument("--seconds", type=int, default=150)
    trouble = benchmarks.add_parser("losses", help="verdicts while parts of the fleet are lost")
    trouble.add_argument("--machines", type=int, default=9)
    trouble.add_argument("--bug", default="none")
    trouble.add_argument("--seconds", type=int, default=330)
    trouble.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def give_each_agent_a_core(fleet: LocalFleet) -> None:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= len(fleet.agents):
        sys.exit(f"{len(fleet.agents)} agents and etcd need more than {len(cores)} cores; give --fleet")
    rest = ",".join(map(str, cores[len(fleet.agents) :]))
    for pid, own in [*zip(fleet.agents.values(), map(str, cores)), *((pid, rest) for pid in fleet.etcd)]:
        subprocess.run(["taskset", "--all-tasks", "-pc", own, str(pid)], stdout=subprocess.DEVNULL)


def main(arguments: argparse.Namespace, stack: contextlib.ExitStack) -> bool:
    folder = Path(arguments.keep or stack.enter_context(tempfile.TemporaryDirectory())).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    program, benchmark = arguments.program.resolve(), arguments.benchmark
    if arguments.fleet and benchmark in ("scaling", "blind"):
        fleet = Fleet(program, folder, arguments.fleet, arguments.credentials)
    else:
        machines = max(2, *arguments.sizes) if benchmark == "scaling" else arguments.machines
        with_a_core = arguments.clusters if benchmark == "etcd" else machines
        fleet = stack.enter_context(local_fleet(program, folder, with_a_core))
        if benchmark == "losses":
            return losses.hunt_through(fleet, arguments.bug, arguments.seconds, arguments.seed)
        if benchmark == "etcd":
            fleet.add_agents_with_no_core(machines - with_a_core, stack)
            etcd_load.compare(fleet, arguments.runs, with_a_core, arguments.seconds)
            return True
        give_each_agent_a_core(fleet)
    if benchmark == "scaling":
        throughput.scaling(fleet, arguments.sizes, arguments.seconds)
    else:
        throughput.blind(fleet, arguments.single_runs, arguments.machines, arguments.seeds)
    return True


if __name__ == "__main__":
    parsed = parse_arguments()
    if parsed.benchmark == "losses" and os.environ.get("UNSHARED_BY") != str(os.getpid()):
        os.environ["UNSHARED_BY"] = str(os.getpid())
        own_network = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$0" "$@"']
        os.execvp("unshare", [*own_network, sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with contextlib.ExitStack() as cleanup:
        sys.exit(not main(parsed, cleanup))
