"""Runs a plan for a small Python store in a temporary folder. Needs root, /dev/fuse and /usr/bin/python3."""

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

HERE = Path(__file__).resolve().parent
BIN = Path(os.environ.get("FAULTLINE_BIN", "target/release")).resolve()
VERDICTS = {0: "pass", 1: "violation", 2: "refused", 3: "unknown", 4: "incomplete", 5: "invalid", 6: "store-failure"}
#: Each key is used about once, so no later write hides a loss.
COLD_KEYS = 'keys = 1000000000\ndistribution = "uniform"'


def command(modes=""):
    return json.dumps(["python3", "-B", "/files/toy/store.py", "{{ node.index + 1 }}", *modes.split()])


def script(*steps, start=2, name="script", more=""):
    """Each step is when a fault begins and ends, in seconds from `start`, and the fault."""
    text = ", ".join(f'{{ at = "{at}s", until = "{until}s", fault.{fault} }}' for at, until, fault in steps)
    name = f'name = "{name}"\n' if name else ""
    return f'[[faults.scripts]]\n{name}start = "{start}s"\nsteps = [{text}]\n{more}\n'


def plan(faults, modes="", *, nodes=1, store="", workload="", seconds=8, rate=200, run=None, heal=8):
    """`run` replaces the node's command, and `nodes` may be the text of the store's groups."""
    members = nodes if isinstance(nodes, str) else f"nodes = {nodes}\ncommand = {run or command(modes)}"
    return f"""[store]
port = 7000
disk = "128 MiB"
ship = ["toy"]
adapter = {{ kind = "program", command = ["python3", "-B", "/files/toy/adapter.py"] }}
ready.heal = "{heal}s"
{store}
{members}
[workload]
mix = {{ read = 50, write = 50 }}
vary = false
workers = 16
rate = {rate}
duration = "{seconds}s"
{workload}
[tester]
final_reads_timeout = "8s"
[faults]
{faults}
"""


class Run:
    """One finished run. `verdict` goes by the exit code."""

    def __init__(self, code, result, logs, progress):
        self.code, self.result, self.logs, self.progress = code, result, logs, progress
        self.verdict = VERDICTS.get(code, f"exit {code}")
        self.blames_store = self.verdict in ("violation", "store-failure")

    def __str__(self):
        reasons = [reason["why"] for reason in self.result.get("reasons", [])] or [self.result.get("error", "")]
        return f"{self.verdict} ({' '.join(reasons[0].split())[:160]})" if reasons[0] else self.verdict


def run(text, source, *flags, seed=1, c_files=None, meanwhile=None, timeout=150):
    """`source` is the text of store.py. `c_files` maps a file to the compiler's command and the source that make it.
    `meanwhile` is called with the running process and the run's folder."""
    if os.geteuid() != 0 or not (BIN / "faultline").exists():
        give_up(f"this needs root, and {BIN}/faultline")
    with tempfile.TemporaryDirectory(prefix="faultline-repro-") as name:
        folder, toy = Path(name), Path(name) / "toy"
        folder.chmod(0o755)
        toy.mkdir()
        for each in ("adapter.py", "link.py", "kv.py"):
            shutil.copy(HERE / each, toy)
        (toy / "store.py").write_text(source)
        for made, (compiler, code) in (c_files or {}).items():
            try:
                subprocess.run([*compiler.split(), "-", "-o", toy / made], input=code.encode(), check=True)
            except (OSError, subprocess.CalledProcessError) as error:
                give_up(f"can't compile {made}: {error}")
        subprocess.run(["chmod", "-R", "a+rX", toy], check=True)
        (folder / "plan.toml").write_text(text)
        words = [BIN / "faultline", "run", "plan.toml", "--seed", str(seed), "--out", "run", "--json", *flags]
        with (folder / "out").open("w") as out, (folder / "progress").open("w") as progress:
            process = subprocess.Popen(words, cwd=folder, stdout=out, stderr=progress)
            try:
                if meanwhile:
                    meanwhile(process, folder / "run")
                process.wait(timeout)
            except subprocess.TimeoutExpired:
                pass
            finally:
                if process.poll() is None:
                    left = [pid for pid, _ in descendants(process.pid)]
                    for pid in [process.pid, *left]:
                        kill(pid)
                    process.wait()
        logs = {log.stem: log.read_text(errors="replace") for log in (folder / "run/logs").glob("*.log")}
        done = Run(
            process.returncode,
            json.loads((folder / "out").read_text() or "{}"),
            logs,
            (folder / "progress").read_text(),
        )
        if os.environ.get("VERBOSE"):
            shown = {key: done.result.get(key) for key in ("reasons", "error", "unplanned", "events", "failures")}
            faults = [
                (each["description"], each["confirmed"], each["evidence"]) for each in done.result.get("faults", [])
            ]

            def say(*words):
                return print(*words, file=sys.stderr)

            say(
                "==", done.verdict, json.dumps(shown)[:2500], *faults[:6], done.result.get("faults_not_reached", [])[:2]
            )
            for node in sorted(logs):
                if node[0] == "n" and node[1].isdigit():
                    say(f"-- {node}\n{logs[node][-700:]}")
        return done


def descendants(root):
    """The id and the arguments of each process below `root`."""
    children = {}
    for entry in Path("/proc").glob("[0-9]*"):
        try:
            parent = int((entry / "stat").read_text().rsplit(")", 1)[1].split()[1])
            children.setdefault(parent, []).append((int(entry.name), (entry / "cmdline").read_text().split("\0")))
        except (OSError, ValueError):
            pass
    found, due = [], [root]
    while due:
        below = children.get(due.pop(), [])
        found += below
        due += [pid for pid, _ in below]
    return found


def kill(pid):
    try:
        os.kill(pid, signal.SIGKILL)
    except ProcessLookupError:
        pass


def await_log(process, log, words, seconds=40):
    """Whether `words` came to be in the file `log` while the run lasted."""
    limit = time.monotonic() + seconds
    while process.poll() is None and time.monotonic() < limit:
        if log.exists() and words in log.read_text(errors="replace"):
            return True
        time.sleep(0.01)
    return False


def give_up(why):
    print(f"could not set up the case: {why}")
    sys.exit(2)


def expect(done, verdicts, what):
    """A control that goes wrong says nothing of the bug."""
    if done.verdict not in verdicts.split():
        give_up(f"{what} ended as {done}")


def finish(shows, what):
    print(f"{'BUG' if shows else 'right'}: {what}")
    sys.exit(1 if shows else 0)


def on_error(kind, error, trace):
    """An error of the script itself must not look like the bug."""
    traceback.print_exception(error)
    print(f"could not set up the case: {error!r}", flush=True)
    os._exit(2)


sys.excepthook = on_error
