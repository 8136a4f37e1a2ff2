"""A hunt while its agents, its coordinator and etcd's members are killed, frozen and cut off, and runs take its machines.

A correct store must still pass, and a broken one must be caught with evidence that verifies.
"""

import contextlib
import itertools
import os
import random
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from fleet import HERE, LocalFleet, command_of, figures, result_of, say, wait_until

# Longer than the silence after which a machine's runs are given up.
OUTAGE_S = 25
REST_S = 12


class Saboteur:
    def __init__(self, fleet: LocalFleet, seed: int, cleanup: contextlib.ExitStack) -> None:
        self.fleet, self.random, self.cleanup = fleet, random.Random(seed), cleanup

    def coordinator(self) -> tuple[str, int]:
        """Its machine and its port. No other hunter listens."""
        for _ in range(300):
            sockets = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
            for (machine, pid), socket in itertools.product(self.fleet.hunters().items(), sockets):
                if f"pid={pid}," in socket:
                    return machine, int(socket.split()[3].rpartition(":")[2])
            time.sleep(0.2)
        raise TimeoutError("the hunt has had no coordinator for a minute")

    def restart(self, pid: int, down_s: float) -> int:
        command, folder = command_of(pid), os.readlink(f"/proc/{pid}/cwd")
        os.kill(pid, signal.SIGKILL)
        time.sleep(down_s)
        with open(self.fleet.folder / "restarted.log", "a") as log:
            process = subprocess.Popen(command, cwd=folder, stderr=log, env={**os.environ, "FAULTLINE_CORES": "1"})
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill if "etcd" in command[0] else process.terminate)
        return process.pid

    def kill_the_coordinator(self) -> None:
        os.kill(self.fleet.hunters()[self.coordinator()[0]], signal.SIGKILL)

    def kill_the_coordinators_agent(self) -> None:
        machine = self.coordinator()[0]
        self.fleet.agents[machine] = self.restart(self.fleet.agents[machine], 3)

    def freeze_the_coordinator(self) -> None:
        freeze(self.fleet.hunters()[self.coordinator()[0]], 12)

    def cut_off_the_coordinator(self) -> None:
        cut_off([self.coordinator()[1]], OUTAGE_S)

    def freeze_an_agent(self) -> None:
        freeze(self.random.choice(list(self.fleet.agents.values())), OUTAGE_S)

    def kill_a_member_of_etcd(self) -> None:
        member = self.random.randrange(len(self.fleet.etcd))
        self.fleet.etcd[member] = self.restart(self.fleet.etcd[member], 10)

    def cut_off_all_of_etcd(self) -> None:
        cut_off([int(member.rpartition(":")[2]) for member in self.fleet.etcd_endpoints], OUTAGE_S)

    def take_seven_machines(self) -> dict:
        before = self.fleet.hunters().values()
        run = self.fleet.start("run", HERE.parent / "small.toml", "--rate=100", "--duration=15s")
        left = len(self.fleet.agents) - 7
        waited_s = wait_until(lambda: sum(bool(command_of(pid)) for pid in before) <= left, 60)
        return {"given_up_in_s": round(waited_s, 1), **figures(result_of(run))}


def freeze(pid: int, seconds: float) -> None:
    process = os.pidfd_open(pid)
    signal.pidfd_send_signal(process, signal.SIGSTOP)
    time.sleep(seconds)
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(process, signal.SIGCONT)
    os.close(process)


def cut_off(ports: list[int], seconds: float) -> None:
    drops = "".join(f"tcp {end} {port} drop;" for port in ports for end in ["sport", "dport"])
    table = f"table inet cut {{ chain input {{ type filter hook input priority 0; {drops} }}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    time.sleep(seconds)
    subprocess.run(["nft", "delete table inet cut"], check=True)


def troubles(saboteur: Saboteur) -> Iterator[str]:
    names = [name for name in dir(saboteur) if name.startswith(("kill_", "freeze_", "cut_", "take_"))]
    while True:
        yield from saboteur.random.sample(names, len(names))


def hunt_through(fleet: LocalFleet, bug: str, seconds: int, seed: int) -> bool:
    """Returns whether the verdict was right. It changes the firewall, so the caller must have a network of its own."""
    fleet.endpoints = ",".join(machine["address"] for machine in fleet.ask("fleet", "status")["machines"])
    flags = [f"--for={seconds}s", "--duration=20s", "--rate=100", f"--var=bug={bug}", f"--seed={1000 * seed}"]
    command, began = fleet.start("hunt", HERE / "plan.toml", *flags), time.monotonic()
    with contextlib.ExitStack() as cleanup:
        saboteur = Saboteur(fleet, seed, cleanup)
        for trouble in troubles(saboteur):
            time.sleep(REST_S)
            at_s = round(time.monotonic() - began)
            if at_s > seconds - 2 * OUTAGE_S or command.poll() is not None:
                break
            say({"at_s": at_s, "trouble": trouble, **(getattr(saboteur, trouble)() or {})})
        hunt = result_of(command)
    verify = [fleet.program.with_name("faultline-verify")]
    runs = {fleet.folder / Path(finding["run"]) for finding in hunt.get("findings", [])}
    verified = all(subprocess.run([*verify, run], capture_output=True).returncode == 0 for run in runs)
    say({**figures(hunt), "findings": len(runs), "verified": verified})
    return verified and hunt.get("verdict") == ("pass" if bug == "none" else "violation")
