"""Runs plans in a temporary folder. Start a script from the root of a checkout, with $FAULTLINE_BIN set."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
FAULTLINE = Path(os.environ.get("FAULTLINE_BIN", "target/release")).resolve() / "faultline"
ROOT = Path.cwd()
SCRATCH = tempfile.TemporaryDirectory()
os.chmod(SCRATCH.name, 0o755)


def not_set_up(why):
    print("NOT SET UP:", why)
    sys.exit(2)


def finish(is_right, what):
    print("right:" if is_right else "BUG:", what)
    sys.exit(0 if is_right else 1)


def project(plan, files=None):
    if files is None:
        files = {}
    library = ROOT / "libraries/python/faultline_adapter.py"
    if not library.exists():
        not_set_up("run this from the root of a checkout")
    folder = Path(tempfile.mkdtemp(dir=SCRATCH.name))
    folder.chmod(0o755)
    shutil.copy(library, folder)
    for name, text in {"plan.toml": plan, **files}.items():
        shutil.copy(text, folder / name) if isinstance(text, Path) else (folder / name).write_text(text)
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


def summary(result):
    kinds = sorted({violation.get("kind", "?") for violation in result.get("violations", [])})
    reasons = "; ".join(reason["why"] for reason in result.get("reasons", []))
    return f"{result.get('verdict') or result.get('error')} {kinds or ''} {reasons:.500}".strip()


def control(result, *verdicts):
    if result.get("verdict") not in verdicts:
        not_set_up("the control gave " + summary(result))
    print("control:", summary(result))
    return result


def refstore(nodes=3, bug="none", peers="{{ nodes | each('{address}') | join(',') }}", number="{{ node.number }}"):
    return f"""
[store]
nodes = {nodes}
port = 6379
disk = "128 MiB"
ship = ["faultline-refstore"]
command = ["faultline-refstore", "--node={number}", "--peers={peers}", "--data=/data", "--bug={bug}"]
adapter = {{ kind = "refstore" }}
"""


def workload(model, more="", seconds=3, rate=200, workers=10):
    return f'\n[workload]\nmodel = {model}\nworkers = {workers}\nrate = {rate}\nduration = "{seconds}s"\n{more}\n'
