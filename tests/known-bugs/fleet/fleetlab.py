"""A small fleet for the scripts beside it: one etcd member and some agents, in namespaces of its own.

Needs root, etcd and etcdctl. Each agent stands for one machine, and its folder for that machine's disk. The agents
listen on loopback, or with `wired=True` each has a network namespace and a cable that can be pulled.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BIN = Path(os.environ.get("FAULTLINE_BIN", "target/release")).resolve()
FAULTLINE = str(BIN / "faultline")
PHASES = ["starting", "loading", "healing", "reading", "checking", "saving", "done"]

PLAN = """
seed = 1
[store]
nodes = 3
port = 6379
disk = "128 MiB"
ship = ["faultline-refstore"]
command = ["sh", "-c", '''{before} exec faultline-refstore --node={{{{ node.number }}}} \
--peers={{{{ nodes | each('{{address}}') | join(',') }}}} --data=/data --groups=1 --bug={bug}''']
adapter = {{ kind = "refstore" }}
{store}
[workload]
workers = 10
keys = 50
duration = "{duration}"
{workload}
[faults]
{faults}
[tester]
{tester}
"""


def plan(bug="none", duration="5s", before="", store="", workload="rate = 200", faults="", tester="machines = 5"):
    return PLAN.format(**locals())


class NoSetUp(Exception):
    """The case could not be set up."""


def until(what, condition, limit=60, pause=0.05):
    end = time.time() + limit
    while time.time() < end:
        if found := condition():
            return found
        time.sleep(pause)
    raise NoSetUp(f"waited {limit} s in vain until {what}")


def say(*words, **more):
    print(*words, file=sys.stderr, flush=True, **more)


def shell(line):
    subprocess.run(["sh", "-ec", line], check=True)


def processes():
    """(pid, parent, arguments) of each process in this script's own PID namespace."""
    for entry in Path("/proc").iterdir():
        try:
            if entry.name.isdigit():
                parent = int((entry / "stat").read_text().rsplit(")", 1)[1].split()[1])
                yield int(entry.name), parent, (entry / "cmdline").read_text(errors="replace").split("\0")
        except OSError:
            pass


def send(pid, number):
    try:
        os.kill(pid, number)
    except ProcessLookupError:
        pass


class Command:
    """A `faultline --json` command in the background."""

    def __init__(self, lab, arguments, environment=None):
        lab.count += 1
        self.out, self.err = (lab.root / f"command-{lab.count}.{end}" for end in ("out", "err"))
        self.process = subprocess.Popen(
            [FAULTLINE, "--json", *map(str, arguments)],
            stdin=subprocess.DEVNULL,
            stdout=self.out.open("w"),
            stderr=self.err.open("w"),
            cwd=lab.root,
            env={**os.environ, "FAULTLINE_CREDENTIALS": str(lab.certs / "team-red"), **(environment or {})},
        )
        lab.children.append(self.process)

    def wait(self, limit=120):
        """The exit code, or None if the command is still running."""
        try:
            return self.process.wait(limit)
        except subprocess.TimeoutExpired:
            return None

    def json(self):
        try:
            return json.loads(self.out.read_text())
        except ValueError:
            return {}

    def verdict(self):
        return self.json().get("verdict") or self.json().get("error")

    def reasons(self):
        return [reason["why"] for reason in self.json().get("reasons", [])]

    def run_id(self):
        return until(
            "the run has an id",
            lambda: next(
                (line.split()[1] for line in self.err.read_text().splitlines() if line.startswith("run ")), None
            ),
        )


class Lab:
    def __init__(self):
        self.root = Path(tempfile.mkdtemp(prefix="fleetlab-"))
        self.certs, self.count, self.children, self.agents, self.flags = self.root / "certs", 0, [], {}, []
        self.cleanups, self.etcd, self.host, self.networks = [], None, "127.0.0.1", {}

    def up(self, machines, *flags, wired=False):
        self.flags, self.names = list(flags), [f"m{number:02}" for number in range(1, machines + 1)]
        if wired:
            self.wire()
        subprocess.run(
            [FAULTLINE, "fleet", "certs", self.certs, "--team=red", f"--etcd-host={self.host}"],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        self.start_etcd()
        for name in self.names:
            self.start_agent(name)
        self.await_fleet()

    def wire(self):
        self.host, here = "192.0.2.254", os.readlink("/proc/self/ns/net")
        shell(f"ip link add switch address 02:00:00:00:00:01 up type bridge; ip address add {self.host}/24 dev switch")
        for name in self.names:
            holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
            self.children.append(holder)
            until(
                "the namespace exists",
                lambda holder=holder: os.readlink(f"/proc/{holder.pid}/ns/net") != here,
                pause=0.005,
            )
            self.networks[name] = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
            inside = " ".join(self.networks[name])
            shell(
                f"ip link add {name} up master switch type veth peer eth0 netns {holder.pid}; {inside} ip link set lo up; "
                f"{inside} ip link set eth0 up; {inside} ip address add 192.0.2.{int(name[1:])}/24 dev eth0"
            )

    def cable(self, name, is_plugged):
        shell(f"ip link set {name} {'master switch' if is_plugged else 'nomaster'}")

    def await_fleet(self):
        until("every agent has joined", lambda: len(self.keys("public/health/")) == len(self.names), pause=0.3)

    def start_etcd(self, *flags):
        keys, peer = self.certs / "store", "http://127.0.0.1:2380"
        self.etcd = subprocess.Popen(
            [
                "etcd",
                "--name=one",
                f"--data-dir={self.root}/etcd",
                f"--initial-cluster=one={peer}",
                f"--listen-peer-urls={peer}",
                f"--initial-advertise-peer-urls={peer}",
                f"--listen-client-urls=https://{self.host}:2379",
                f"--advertise-client-urls=https://{self.host}:2379",
                f"--cert-file={keys}/cert.pem",
                f"--key-file={keys}/key.pem",
                f"--trusted-ca-file={keys}/ca.pem",
                "--client-cert-auth",
                "--enable-grpc-gateway=false",
                *flags,
            ],
            stdout=subprocess.DEVNULL,
            stderr=(self.root / "etcd.log").open("a"),
        )
        self.children.append(self.etcd)
        until("etcd serves", lambda: self.etcdctl("get", "x").returncode == 0, pause=0.2)

    def etcdctl(self, *arguments, **more):
        keys = self.certs / "agent"
        return subprocess.run(
            [
                "etcdctl",
                f"--endpoints={self.host}:2379",
                f"--cacert={keys}/ca.pem",
                f"--cert={keys}/cert.pem",
                f"--key={keys}/key.pem",
                *map(str, arguments),
            ],
            capture_output=True,
            text=True,
            env={"PATH": os.environ["PATH"]},
            **more,
        )

    def keys(self, prefix):
        """The values under a prefix of the coordination store, by the rest of their keys."""
        prefix = "/faultline/" + prefix
        lines = self.etcdctl("get", "--prefix", prefix).stdout.splitlines()
        return {key[len(prefix) :]: json.loads(value) for key, value in zip(lines[::2], lines[1::2])}

    def of_run(self, run, key):
        text = self.etcdctl("get", "--print-value-only", f"/faultline/teams/red/runs/{run}/{key}").stdout
        return json.loads(text) if text.strip() else None

    def phase(self, run):
        name = (self.of_run(run, "state") or {}).get("phase", "starting").lower()
        return PHASES.index({"running": "loading", "final-reads": "reading", "replacing": "starting"}.get(name, name))

    def reach(self, run, phase, limit=90):
        until(f"the run reaches the phase {phase}", lambda: self.phase(run) >= PHASES.index(phase), limit)

    def data(self, name):
        return self.root / name

    def address(self, name):
        return f"192.0.2.{int(name[1:])}:7400" if self.networks else f"127.0.0.1:{7400 + int(name[1:])}"

    def start_agent(self, name, program=FAULTLINE):
        self.agents[name] = subprocess.Popen(
            [
                *self.networks.get(name, []),
                program,
                "agent",
                f"--name={name}",
                f"--etcd={self.host}:2379",
                f"--listen={self.address(name)}",
                f"--credentials={self.certs}/agent",
                f"--data={self.data(name)}",
                "--max-sync-time=10s",
                "--probation=4s",
                *self.flags,
            ],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=(self.root / f"{name}.log").open("a"),
        )
        self.children.append(self.agents[name])

    def stop_agent(self, name, number=signal.SIGTERM):
        """Its roles and nodes end with it. Its disk stays."""
        self.agents[name].send_signal(number)
        self.agents[name].wait(60)

    def entrance(self):
        return ["--fleet", ",".join(self.address(name) for name in self.names)]

    def command(self, *arguments):
        return Command(self, arguments)

    def fleet(self, *arguments):
        return Command(self, ["fleet", *arguments, *self.entrance()])

    def run(self, text, out, *more, fleet=True):
        (self.root / f"{out}.toml").write_text(text)
        return Command(self, ["run", f"{out}.toml", "--out", out, *more, *(self.entrance() if fleet else [])])

    def roles(self, run, kind=""):
        """The live roles, as {name: machine}."""
        return {role["name"]: role["machine"] for role in self.keys(f"teams/red/runs/{run}/roles/{kind}").values()}

    def leader(self, run):
        return until("a controller leads", lambda: self.of_run(run, "controller"))

    def node_machines(self, run):
        places = until("the run has a layout", lambda: self.of_run(run, "layout"))["places"]
        return [place["machine"]["name"] for place in places if place["nodes"]]

    def pid(self, run, role):
        return next((pid for pid, _, words in processes() if words[2:6] == ["--run", run, "--name", role]), None)

    def local_leader(self, out, phase):
        """Waits until a controller of the local run in the folder `out` logs this phase, and returns its name."""

        def logged():
            logs = sorted((self.root / out).glob("logs/controller-*.log"))
            return next(
                (log.stem for log in logs if any(line.endswith(f" {phase}") for line in log.read_text().splitlines())),
                None,
            )

        return until(f"the run reaches the phase {phase}", logged, 90, pause=0.002)

    def store_pids(self):
        """Each running reference store, by its node's number."""
        return {
            int(words[1][7:]): pid
            for pid, _, words in processes()
            if words[0].endswith("faultline-refstore") and words[1].startswith("--node=")
        }

    def down(self):
        for cleanup in reversed(self.cleanups):
            cleanup()
        for child in self.children:
            if child.poll() is None and child is not self.etcd:
                child.send_signal(signal.SIGCONT)
                child.terminate()
        end = time.time() + 10
        for child in self.children:
            try:
                child.wait(0 if child is self.etcd else max(0, end - time.time()))
            except subprocess.TimeoutExpired:
                child.kill()
                child.wait()
        if os.environ.get("KEEP_FOLDER"):
            say("kept", self.root)
            return
        for line in reversed(Path("/proc/self/mounts").read_text().splitlines()):
            if line.split()[1].startswith(f"{self.root}/"):
                subprocess.run(["umount", "-l", line.split()[1]])
        shutil.rmtree(self.root, ignore_errors=True)


def main(case):
    """Runs `case(lab)`, which returns (whether the bug shows, a closing line), in namespaces of its own."""
    if os.geteuid() != 0 or not shutil.which("etcd") or not shutil.which("etcdctl") or not Path(FAULTLINE).exists():
        print("could not set up: this needs root, etcd, etcdctl and $FAULTLINE_BIN/faultline")
        sys.exit(2)
    if not os.environ.get("FLEETLAB_INSIDE"):
        os.environ["FLEETLAB_INSIDE"] = "1"
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--mount-proc",
                "--kill-child",
                "sh",
                "-c",
                '"$@"; exit $?',
                "sh",
                sys.executable,
                "-B",
                *sys.argv,
            ],
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    lab = Lab()
    try:
        shows, line = case(lab)
        code = int(bool(shows))
    except NoSetUp as error:
        code, line = 2, f"could not set up: {error}"
    except Exception:
        traceback.print_exc()
        code, line = 2, "could not set up: the script failed"
    finally:
        lab.down()
    print(("BUG: ", "ok: ")[code == 0] + line if code < 2 else line)
    sys.exit(code)


def restart(lab, *flags, program=None):
    """Restarts every agent with these flags."""
    lab.flags = list(flags)
    for name in lab.names:
        lab.stop_agent(name)
        lab.start_agent(name, program or FAULTLINE)
    lab.await_fleet()


def ended(command, *codes):
    """The id of a run that must end with one of these exit codes."""
    if command.wait() not in codes:
        raise NoSetUp(f"the run gave {command.verdict()} {command.reasons()}")
    return command.run_id()


def has_record(lab, run):
    lab.fleet("fetch", run, f"--out=fetched-{run}").wait()
    return (lab.root / f"fetched-{run}/record").exists()
