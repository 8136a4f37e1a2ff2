"""The plan of a scenario."""

import json

PLAN = """
[store]
nodes = {nodes}
port = 7000
ship = ["node.py", "adapter.py", "faultline_adapter.py", "check_command.py"]
command = ["/usr/bin/python3", "-SE", "/files/node.py", "{{{{ node.name }}}}", "{{{{ node.address }}}}", "7000",
           "{{{{ peers | each('{{address}}') | join(',') }}}}"]
adapter = {{ kind = "program", command = ["/usr/bin/python3", "-SE", "/files/adapter.py", "{adapter}"] }}
disk = "32 MiB"
env.FOUNDING = "is {{{{ node.founding }}}}"
{store}
[workload]
model = {model}
duration = "{seconds}s"
rate = {rate}
workers = {workers}
keys = {keys}
{workload}
[faults]
kinds = {faults}
hold = "300ms..700ms"
{scripts}
[tester]
{tester}
"""

# The group models run on the reference store, which keeps no true log, so only their verdicts are judged.
REFSTORE = """
[store]
nodes = {nodes}
port = 6379
ship = ["faultline-refstore"]
command = ["sh", "-c", '''{before}
exec "$@"''', "sh", "faultline-refstore", "--replicas=3", "--node={{{{ node.number }}}}", "--peers={{{{ nodes | each('{{address}}') | join(',') }}}}", "--data=/data"]
adapter = {{ kind = "refstore" }}
""" + PLAN[PLAN.index("{store}") :]


def text(case):
    fields = dict(
        model=case.get("refstore") or case.get("model_table") or json.dumps(case["model"]),
        faults=json.dumps(case["faults"]),
        workload=case["workload"] + "\nrevisions = true" * bool(case["how"].get("revisions")),
        tester=case["tester"]
        + f"\nmachines = {case['machines'] - case['nodes'] - case['spares']}" * (case["mode"] != "local"),
    )
    return (REFSTORE if case.get("refstore") else PLAN).format(**case | fields)
