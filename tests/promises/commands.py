"""Batches, known failures, replays and foreign certificates: the promises that need more than one command. They use the reference store."""

import glob
import json
import os
import signal
import socket
import ssl
import subprocess

from rig import FAULTLINE, VERIFY, tool

PLAN = """
[vars]
bug = "none"
[store]
nodes = 3
port = 6379
ship = ["faultline-refstore"]
command = ["faultline-refstore", "--node={{ node.number }}", "--peers={{ nodes | each('{address}') | join(',') }}", "--data=/data", "--bug={{ bug }}"]
adapter = { kind = "refstore" }
[workload]
duration = "8s"
rate = 400
[faults]
kinds = ["partition", "kill", "pause"]
hold = "300ms..700ms"
"""


def check(folder, score):
    open(f"{folder}/other.toml", "w").write(PLAN)

    def run(name, *flags, plan="other.toml", interrupt=None):
        command = subprocess.Popen(
            [FAULTLINE, "--json", "run", f"{folder}/{plan}", "--out", f"{folder}/{name}", *flags],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        if interrupt:
            next((line for line in command.stderr if line.startswith(interrupt)), None)
            command.send_signal(signal.SIGINT)
        return json.loads(command.communicate(timeout=150)[0]), command.returncode

    batch, code = run("batch", "--seed", "1", "--each", "bug=corrupt-value", "--each", "bug=none")
    score(
        "D39",
        code == 1 and batch["verdict"] == "violation" and len(batch["runs"]) == 2,
        f"a violation and then a pass gave {code}",
    )
    batch, code = run("cut", "--seeds", "2", interrupt="running")
    score("D39 D38", code == 5 and len(batch["left_out"]) == 1, f"an interrupted batch gave {code}")
    first, second = (f"batch/{each}" for each in sorted(os.listdir(f"{folder}/batch")) if each[0].isdigit())

    def faults(result):
        return sorted(fault["description"] for fault in result["faults"] if fault["confirmed"])

    replay, code = run("replay", plan=f"{second}/schedule.toml")
    original = json.load(open(f"{folder}/{second}/result.json"))
    score("D52", faults(replay) == faults(original), f"{faults(original)} were replayed as {faults(replay)}")
    signatures = [failure["signature"] for failure in json.load(open(f"{folder}/{first}/result.json"))["failures"]]
    open(f"{folder}/other.toml", "a").writelines(
        f'[[known_failures]]\nsignature = "{each}"\nnote = "known"\n' for each in signatures
    )
    known, code = run("known", "--seed", "1", "--var", "bug=corrupt-value", "--allow-known")
    score("D40", known["verdict"] == "violation", f"a known failure gave {known['verdict']}")
    known, code = run(
        "known-cut",
        "--seed",
        "1",
        "--var",
        "bug=corrupt-value",
        "--allow-known",
        "--duration",
        "60s",
        interrupt="violation:",
    )
    score(
        "D40 D38",
        known["verdict"] == "violation" and code != 0,
        f"a known failure in an interrupted run gave {known['verdict']}, and {code}",
    )


def foreign_certificates(folder, flags, score):
    subprocess.run(
        [FAULTLINE, "fleet", "certs", f"{folder}/foreign", "--team", "demo", "--etcd-host", "127.0.0.1"],
        capture_output=True,
        check=True,
    )
    foreign = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    foreign.load_cert_chain(f"{folder}/foreign/team-demo/cert.pem", f"{folder}/foreign/team-demo/key.pem")
    for context in (ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), foreign):
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        host, port = flags[1].split(",")[0].split(":")
        try:
            context.wrap_socket(socket.create_connection((host, int(port)), 5), server_hostname="agent.faultline").recv(
                1
            )
            refused = False
        except (ssl.SSLError, TimeoutError) as error:
            refused = isinstance(error, ssl.SSLError)
        score("D66", refused, "an agent accepted a connection without its fleet's certificate")


def other_team(folder, rig, score):
    """Another team that knows the run's id can't list, fetch or delete the run."""
    run = rig.run_id()

    def as_other(*arguments):
        return tool(FAULTLINE, "fleet", *arguments, *rig.other_teams_flags)

    listed = as_other("runs")
    score(
        "D65",
        listed.returncode == 0 and run not in listed.stdout,
        f"another team's list: {listed.stdout}{listed.stderr}",
    )
    for name in (run, f"demo/{run}", f"../demo/{run}"):
        for command in ("fetch", "attach"):
            as_other(command, name, "--out", f"{folder}/stolen")
            stolen = glob.glob(f"{folder}/stolen/record/*/*") + glob.glob(f"{folder}/stolen/result.json")
            score("D65", not stolen, f"another team's `fleet {command} {name}` brought {stolen}")
        as_other("delete", name)
    tool(FAULTLINE, "fleet", "fetch", run, "--out", f"{folder}/fetched", *rig.flags)
    score(
        "D65",
        tool(VERIFY, f"{folder}/fetched").returncode == 0,
        "the run is not whole after another team's `fleet delete`",
    )
