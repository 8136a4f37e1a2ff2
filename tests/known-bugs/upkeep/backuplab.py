"""A plan of real etcd with backups."""

import json

from rig import eventual


def etcd(backup, restore, scripts, duration="14s"):
    """`backup` has the function `save FILE`, and `restore` has `load FILE`."""
    cluster = (
        "--name={{ node.name }} --data-dir=/data/etcd --initial-advertise-peer-urls=http://{{ node.address }}:2380 "
        "--initial-cluster={{ nodes | each('{name}=http://{address}:2380') | join(',') }}"
    )
    urls = " ".join(
        f"--{flag}-urls=http://{{{{ node.address }}}}:{port}"
        for flag, port in [("listen-client", 2379), ("advertise-client", 2379), ("listen-peer", 2380)]
    )

    def shell(line):
        return json.dumps(["sh", "-ec", line])

    return f"""
[store]
nodes = 3
port = 2379
command = {shell(f"exec etcd {cluster} {urls} --heartbeat-interval=50 --election-timeout=500")}
env.ETCDCTL_ENDPOINTS = "{{{{ node.address }}}}:2379"
adapter = {{ kind = "etcd" }}
actions.backup = {{ inside = true, run = {shell("save() { etcdctl get any; etcdctl snapshot save $1; }; " + backup)} }}
actions.restore.run = {shell("load() { etcdctl snapshot restore $1 " + cluster + "; }; " + restore)}
[workload]
{eventual(duration)}
{scripts}
[tester]
machines = 5
"""


def action(second, name, nodes):
    return (
        f'[[faults.scripts]]\nname = "{name} at {second}"\nstart = "{second}s"\n'
        f'steps = [{{ at = "0s", until = "200ms", fault.action = {{ name = "{name}", nodes = "{nodes}" }} }}]\n'
    )
