#!/usr/bin/env python3
"""The `rabbitmq` adapter creates its queues only through n1, so a store whose n1 serves no clients is never ready.

One broker stands behind one TCP proxy. Control: the same two groups in the other order.
"""

from support import ROOT, finish, not_set_up, require, run, summary

require("/usr/lib/rabbitmq/bin/rabbitmq-server")
example = (ROOT / "examples/rabbitmq-quorum.toml").read_text()
STORE = '[store]\nport = 5672\ndisk = "512 MiB"\nship = ["proxy.py"]\nadapter = { kind = "rabbitmq" }\nready.start = "30s"\n'
ENV = "[store.env]" + example.split("[store.env]")[1].split("[store.files]")[0].replace("release == 4", "false")
FILES = (
    '[store.files]\n"/data/.erlang.cookie" = "faultline"\nplugins = "[]."\n"rabbitmq.conf" = "loopback_users = none"\n'
)
BROKER = '[[store.groups]]\nname = "brokers"\nnodes = 1\nserves = false\ncommand = ["/usr/lib/rabbitmq/bin/rabbitmq-server"]\n'
PROXY = '[[store.groups]]\nname = "proxies"\nnodes = 1\ncommand = ["python3", "/files/proxy.py", "{{ groups.brokers[0].address }}"]\n'
WORKLOAD = '[workload]\nmodel = "at-least-once-queue"\nkeys = 2\nworkers = 10\nrate = 100\nduration = "3s"\nredelivery = "4s"\n'
PROGRAM = """
import asyncio, contextlib, sys
async def pipe(reader, writer):
    with contextlib.suppress(OSError):
        while data := await reader.read(65536):
            writer.write(data)
    writer.close()
async def serve(reader, writer):
    with contextlib.suppress(OSError):
        far = await asyncio.open_connection(sys.argv[1], 5672)
        await asyncio.gather(pipe(reader, far[1]), pipe(far[0], writer))
    writer.close()
async def main():
    await (await asyncio.start_server(serve, "0.0.0.0", 5672)).serve_forever()
asyncio.run(main())
"""
control, case = (
    run(STORE + ENV + FILES + groups + WORKLOAD, {"proxy.py": PROGRAM}) for groups in (PROXY + BROKER, BROKER + PROXY)
)
if control.get("verdict") != "pass":
    not_set_up("the control gave " + summary(control))
finish(case["exit"] in (0, 2), "with the broker's group first: " + summary(case))
