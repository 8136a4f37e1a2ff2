"""As `client.py`, in the library's asyncio form. At a damaged value it raises a ValueError, or waits for ever."""

import asyncio
import json
import os
import socket
import sys
import time
from functools import partialmethod

import faultline_adapter

truth = socket.socket(socket.AF_UNIX)
truth.connect("/etc/opt/truth")


def tell(**what: object) -> None:
    truth.sendall(json.dumps(dict(what, t=time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW))).encode() + b"\n")


class Client:
    def __init__(self, host: str, port: int, timeout: float) -> None:
        self.host, self.port, self.timeout = host, port, timeout

    async def connect(self) -> None:
        self.reader, self.writer = await asyncio.wait_for(asyncio.open_connection(self.host, self.port), self.timeout)

    async def call(self, f: str, **fields: object) -> dict:
        request = dict(fields, f=f, node=f"{self.host}:{self.port}", uid=os.urandom(8).hex())
        tell(e="request", **request)
        self.writer.write(json.dumps(request).encode() + b"\n")
        line, _ = (await asyncio.wait_for(self.reader.readline(), self.timeout)).split(b"\n")
        reply = json.loads(line)
        tell(e="answer", uid=request["uid"], outcome=reply["outcome"], fields=reply["fields"])
        if reply["outcome"] == "failed":
            raise faultline_adapter.Failed(reply["fields"]["error"])
        if "<" in (reply["fields"].get("value") or ""):
            await asyncio.sleep(3600 * (sys.argv[1] == "asyncio-hangs"))
            raise ValueError("a bad checksum")
        return reply["fields"]

    async def ready(self) -> None:
        await self.call("prepare", model="register")

    read = partialmethod(call, "read")
    write = partialmethod(call, "write")
    delete = partialmethod(call, "delete")
    cas = partialmethod(call, "cas")

    def close(self) -> None:
        self.writer.close()


faultline_adapter.serve(Client)
