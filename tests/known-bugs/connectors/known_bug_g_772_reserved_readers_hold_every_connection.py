#!/usr/bin/env python3
"""The Python library's reserved readers take the last of a store's 6 connections, and the store is blamed."""

from rig import finish, run, summary, workload

STORE = """
import asyncio, json
values, clients = {}, set()
async def serve(reader, writer):
    if len(clients) < 6:
        clients.add(writer)
        try:
            writer.write(b"null\\n")
            while line := await reader.readline():
                key, written = json.loads(line)
                values.update(written)
                writer.write(json.dumps(values.get(key)).encode() + b"\\n")
        finally:
            clients.remove(writer)
    writer.close()
async def main():
    await (await asyncio.start_server(serve, "0.0.0.0", 7000)).serve_forever()
asyncio.run(main())
"""
CLIENT = """
import json, socket
class Client:
    def __init__(self, host, port, timeout):
        self.stream = socket.create_connection((host, port), timeout).makefile("rw")
        self.close = self.stream.close
        json.loads(self.stream.readline())
    def ready(self):
        self.read("k0")
    def read(self, key, **written):
        print(json.dumps([key, written]), file=self.stream, flush=True)
        return {"value": json.loads(self.stream.readline())}
    def write(self, key, value):
        self.read(key, **{key: value})
"""
PLAN = """
[store]
nodes = 1
port = 7000
ship = ["store.py", "faultline_adapter.py", "client.py"]
command = ["python3", "/files/store.py"]
adapter = { kind = "program", command = ["python3", "/files/faultline_adapter.py"] }
ready.heal = "10s"
"""
MORE = 'timeout = "3s"\nmix = { read = 50, write = 50 }\n[faults]\nkinds = ["pause"]\nhold = "1s..2s"'
files = {"store.py": STORE, "client.py": CLIENT}
result = run(PLAN + workload('"register"', MORE, seconds=12, rate=150, workers=4), files, "--seed=1")
finish(result["verdict"] != "store-failure", f"the run gives {summary(result)}")
