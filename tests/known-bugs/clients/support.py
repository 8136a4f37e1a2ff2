"""Runs plans in a temporary folder, and has the [store] sections of a few real stores."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

FAULTLINE = Path(os.environ.get("FAULTLINE_BIN", "target/release")).resolve() / "faultline"
ROOT = Path.cwd()
SCRATCH = tempfile.TemporaryDirectory()
os.chmod(SCRATCH.name, 0o755)


def project(plan, files=None):
    if files is None:
        files = {}
    folder = Path(tempfile.mkdtemp(dir=SCRATCH.name))
    folder.chmod(0o755)
    shutil.copy(ROOT / "libraries/python/faultline_adapter.py", folder)
    for name, text in {"plan.toml": plan, **files}.items():
        (folder / name).write_text(text)
    return folder


def faultline(*arguments, timeout=400):
    done = subprocess.run([FAULTLINE, *arguments, "--json"], capture_output=True, text=True, timeout=timeout)
    try:
        return {**json.loads(done.stdout), "exit": done.returncode, "stderr": done.stderr}
    except ValueError:
        return {"error": done.stderr[-400:], "exit": done.returncode, "stderr": done.stderr}


def run(plan, files=None, *flags):
    if files is None:
        files = {}
    folder = project(plan, files)
    return {**faultline("run", folder / "plan.toml", "--out", folder / "run", *flags), "folder": folder / "run"}


def conform(plan, files=None):
    if files is None:
        files = {}
    return faultline("conform", project(plan, files) / "plan.toml")


def summary(result):
    kinds = sorted({violation.get("kind", "?") for violation in result.get("violations", [])})
    reasons = "; ".join(reason["why"] for reason in result.get("reasons", []))
    return f"{result.get('verdict') or result.get('error')} {kinds or ''} {reasons:.400}".strip()


def require(*programs):
    for program in programs:
        if not shutil.which(program):
            not_set_up(f"{program} is not installed")


def not_set_up(why):
    print("NOT SET UP:", why)
    sys.exit(2)


def finish(is_right, what):
    print("right:" if is_right else "BUG:", what)
    sys.exit(0 if is_right else 1)


def etcd(nodes=3, server="etcd", flags=(), adapter='kind = "etcd"'):
    template = """
[store]
nodes = %d
port = 2379
disk = "256 MiB"
command = [
    "%s", "--name={{ node.name }}", "--data-dir=/data/etcd",
    "--listen-client-urls=http://{{ node.address }}:2379", "--advertise-client-urls=http://{{ node.address }}:2379",
    "--listen-peer-urls=http://{{ node.address }}:2380", "--initial-advertise-peer-urls=http://{{ node.address }}:2380",
    "--initial-cluster={{ nodes | each('{name}=http://{address}:2380') | join(',') }}", %s
]
adapter = { %s }
"""
    return template % (nodes, server, "".join(f'"{flag}", ' for flag in flags), adapter)


def nats(nodes=3, server="nats-server-2.15.3", adapter='kind = "nats-kv"'):
    cluster = (
        """cluster {
    name: faultline
    listen: {{ node.address }}:6222
    no_advertise: true
    routes: [{{ peers | each('nats://{address}:6222') | join(', ') }}]
}"""
        if nodes > 1
        else ""
    )
    template = '''
[store]
nodes = %d
port = 4222
disk = "256 MiB"
ship = ["%s"]
command = ["%s", "--config", "/config/nats.conf"]
adapter = { %s }
ready.start = "25s"
files."nats.conf" = """
server_name: {{ node.name }}
listen: {{ node.address }}:4222
jetstream {
    store_dir: /data
    sync_interval: always
}
%s
"""
'''
    return template % (nodes, server, server, adapter, cluster)


MEMCACHED = """
[store]
nodes = 1
port = 11211
disk = "128 MiB"
command = ["memcached", "--listen={{ node.address }}", "--port={{ port }}"]
ship = ["faultline_adapter.py", "client.py"]
adapter = { kind = "program", command = ["/usr/bin/python3", "/files/faultline_adapter.py"] }
"""


def toy(adapter='kind = "program", command = ["python3", "/files/faultline_adapter.py"]', more=""):
    return f"""
[store]
nodes = 1
port = 6379
disk = "128 MiB"
ship = ["toy_store.py", "quirk.py", "faultline_adapter.py", "client.py"]
command = ["python3", "/files/toy_store.py"]
adapter = {{ {adapter} }}
{more}
"""


def toy_files(quirk, client=None):
    """The client is the one that `faultline init` writes, unless another is given."""
    store = (Path(__file__).parent / "toy_store.py").read_text()
    return {"toy_store.py": store, "quirk.py": quirk, "client.py": client or starter_client()}


def starter_client(patience="timeout"):
    text = (ROOT / "examples/starter/client.py").read_text().replace("from adapter ", "from faultline_adapter ")
    return text.replace("port), timeout)", f"port), {patience})").replace("def leader(", "def unused(")


def quirks(result):
    log = result["folder"] / "logs/n1.log"
    return [line for line in log.read_text().splitlines() if "QUIRK" in line] if log.exists() else []
