"""Plans of the reference store behind a shell."""

from imagelab import ARGUMENTS

UPGRADE = '[[faults.scripts]]\nname = "upgrade"\nsteps = [{ at = "0s", until = "200ms", fault.action = { name = "upgrade", nodes = "all" } }]\n'


def refstore(flags="", before="", data="/data", store="", duration="4s", rest="", image=None, nodes=3):
    return f"""
[store]
nodes = {nodes}
port = 6379
disk = "128 MiB"
{f'image = "{image}"' if image else 'ship = ["faultline-refstore"]'}
command = ["sh", "-ec", '''{before} exec faultline-refstore {ARGUMENTS} --data={data} {flags}''']
adapter = {{ kind = "refstore" }}
{store}
[workload]
workers = 20
rate = 400
keys = 20
duration = "{duration}"
{rest}
"""
