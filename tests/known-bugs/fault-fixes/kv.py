"""A small, correct store of registers: `store.py NODE MODE...`. Each reproduction changes a few methods.

Node 1 logs each write and syncs it before it answers. The other nodes pass their requests on to node 1.
"""

import asyncio
import contextlib
import json
import os
import sys
from pathlib import Path

from link import MAX_LINE, PORT, Link, serve

NODE, MODES = int(sys.argv[1]), set(sys.argv[2:])
OK = {"outcome": "ok"}


def say(*words):
    print(*words, file=sys.stderr, flush=True)


def sync_folder(folder):
    os.fsync(descriptor := os.open(folder, os.O_RDONLY))
    os.close(descriptor)


class Store:
    folder = Path("/data")

    def __init__(self):
        self.values, self.primary = {}, Link("198.18.0.1")
        self.segments = sorted(self.folder.glob("*.wal"))
        #: 1 at the node's first start, 2 at its second, and so on.
        self.start = len(self.segments) + 1

    def recover(self):
        for segment in self.segments:
            with segment.open("rb") as file, contextlib.suppress(ValueError):
                os.fsync(file.fileno())
                for line in file:
                    key, value = json.loads(line)
                    self.values[key] = value
        self.path = self.folder / f"{self.start:06}.wal"
        self.file = os.open(self.path, os.O_RDWR | os.O_CREAT)
        sync_folder(self.folder)

    def append(self, key, value):
        line = json.dumps([key, value]).encode() + b"\n"
        while line:
            line = line[os.write(self.file, line) :]

    def sync(self):
        os.fsync(self.file)

    def on_disk_error(self, error):
        say("fatal: disk error:", error)
        os._exit(1)

    async def write(self, key, value):
        try:
            self.append(key, value)
            self.sync()
        except OSError as error:
            return self.on_disk_error(error)
        self.values[key] = value
        return OK

    async def read(self, key):
        return OK | {"value": self.values.get(key)}

    async def answer(self, request):
        if request["f"] == "leader":
            return OK | {"leader": 0}
        if NODE > 1:
            return await self.primary.ask(request, 0.8)
        match request["f"]:
            case "write":
                return await self.write(request["key"], request["value"])
            case "read":
                return await self.read(request["key"])
        return OK

    def begin(self):
        """Called once, just before the node listens."""

    def later(self, seconds, *call):
        asyncio.get_running_loop().call_later(seconds, *call)

    def run(self):
        async def main():
            try:
                self.recover()
            except OSError as error:
                Store.on_disk_error(self, error)
            self.begin()

            def handle(reader, writer):
                return serve(reader, writer.write, self.answer)

            server = await asyncio.start_server(handle, "0.0.0.0", PORT, limit=MAX_LINE)
            await server.serve_forever()

        asyncio.run(main())
