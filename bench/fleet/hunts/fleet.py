"""A fleet to hunt on: one that exists, or one that is started on this machine."""

import contextlib
import json
import os
import signal
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable, Generator
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
STARTED_AT_ONCE = 32


@dataclass
class Fleet:
    program: Path
    folder: Path
    endpoints: str
    credentials: str

    def flags(self) -> list[str]:
        return ["--fleet", self.endpoints, "--credentials", self.credentials]

    def start(self, *arguments: str | Path) -> subprocess.Popen:
        """Starts a command, whose progress goes to `progress.log`."""
        with open(self.folder / "progress.log", "a") as progress:
            command = [self.program, "--json", *arguments, *self.flags()]
            return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=progress, cwd=self.folder)

    def ask(self, *arguments: str | Path) -> dict:
        return result_of(self.start(*arguments))


@dataclass
class LocalFleet(Fleet):
    etcd_endpoints: list[str]
    # Process ids.
    etcd: list[int]
    agents: dict[str, int]

    def etcd_counters(self) -> dict[str, float]:
        """What all of etcd's members have served and used so far."""
        keys = self.folder / "fleet/certs/agent"
        tls = ssl.create_default_context(cafile=keys / "ca.pem")
        tls.load_cert_chain(keys / "cert.pem", keys / "key.pem")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
        pages = (opener.open(f"https://{member}/metrics").read().decode() for member in self.etcd_endpoints)
        lines = [line for page in pages for line in page.splitlines()]

        def total(*metrics: str) -> float:
            return sum(float(line.split()[-1]) for line in lines if line.startswith(metrics))

        stats = (Path(f"/proc/{pid}/stat").read_text().split() for pid in self.etcd)
        return {
            "requests": total("grpc_server_started_total"),
            "kb": total("etcd_network_client_grpc_sent_bytes", "etcd_network_client_grpc_received_bytes") / 1000,
            "cpu_s": sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK"),
        }

    def add_agents_with_no_core(self, count: int, cleanup: contextlib.ExitStack) -> None:
        """A hunt borrows these and keeps a hunter on each, but gives them no run."""
        added = []
        for number in range(count):
            name, keys = f"a{number}", self.folder / "fleet/certs/agent"
            command = [self.program, "agent", "--name", name, "--cores=0", "--listen=127.0.0.1:0"]
            command += ["--etcd", ",".join(self.etcd_endpoints), "--credentials", keys, "--data", self.folder / name]
            with open(self.folder / "agents.log", "a") as log:
                added.append(cleanup.enter_context(subprocess.Popen(command, stderr=log)))
            cleanup.callback(added[-1].terminate)
            self.agents[name] = added[-1].pid
            if number % STARTED_AT_ONCE == 0 or number == count - 1:
                wait_until(lambda: self.ask("fleet", "status").get("free") == len(self.agents), 30)
        cleanup.callback(lambda: [agent.terminate() for agent in added])

    def hunters(self) -> dict[str, int]:
        """By machine."""
        return {
            name: pid
            for name, agent in self.agents.items()
            for pid in children_of(agent)
            if "hunter" in command_of(pid)
        }


@contextlib.contextmanager
def local_fleet(program: Path, folder: Path, machines: int) -> Generator[LocalFleet, None, None]:
    """Each agent stands for a machine with one core."""
    command = [program, "--json", "fleet", "up", folder / "fleet", f"--machines={machines}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env={**os.environ, "FAULTLINE_CORES": "1"}) as up:
        try:
            assert up.stdout
            said = json.loads(up.stdout.readline())
            commands = {pid: command_of(pid) for pid in children_of(up.pid)}
            agents = {words[3]: pid for pid, words in commands.items() if words[1] == "agent"}
            etcd = sorted((pid for pid in commands if pid not in agents.values()), key=lambda pid: commands[pid])
            members = said["etcd"].split(",")
            yield LocalFleet(program, folder, said["fleet"], said["credentials"][0], members, etcd, agents)
        finally:
            up.send_signal(signal.SIGINT)


def children_of(pid: int) -> list[int]:
    return [int(child) for child in read_proc(f"{pid}/task/{pid}/children").split()]


def command_of(pid: int) -> list[str]:
    return read_proc(f"{pid}/cmdline").split("\0")[:-1]


def read_proc(name: str) -> str:
    """Empty if the process has ended."""
    try:
        return Path("/proc", name).read_text()
    except OSError:
        return ""


def result_of(command: subprocess.Popen) -> dict:
    return json.loads(command.communicate()[0])


def wait_until(holds: Callable[[], object], limit_s: float) -> float:
    """Returns how long it waited."""
    began = time.monotonic()
    while not holds() and time.monotonic() < began + limit_s:
        time.sleep(0.1)
    return time.monotonic() - began


def figures(hunt: dict) -> dict:
    names = ["verdict", "verdicts", "jobs", "machines", "episodes", "lost", "starved", "preempted", "problems", "error"]
    return {name: hunt[name] for name in names if name in hunt}


def say(line: dict) -> None:
    print(json.dumps(line), flush=True)
