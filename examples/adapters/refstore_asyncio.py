"""A Faultline adapter for the registers of the reference store, on the asyncio of Python 3.11. bench/adapters/run uses it."""

import asyncio

from faultline_adapter import Unknown, Unreadable, serve


class Client:
    def __init__(self, host: str, port: int, timeout: float) -> None:
        self.address, self.timeout = (host, port), timeout

    async def connect(self) -> None:
        self.replies, self.requests = await asyncio.wait_for(asyncio.open_connection(*self.address), self.timeout)

    async def ready(self) -> None:
        await self.call("READY")

    async def read(self, key: str) -> dict:
        return {"value": await self.call("GET", key)}

    async def write(self, key: str, value: str) -> None:
        await self.call("SET", key, value)

    def close(self) -> None:
        self.requests.close()

    async def call(self, *words: str) -> bytes | None:
        self.requests.write((f"*{len(words)}\r\n" + "".join([f"${len(it)}\r\n{it}\r\n" for it in words])).encode())
        async with asyncio.timeout(self.timeout):
            line = await self.replies.readuntil()
            if line.startswith((b"+", b"$-1")):
                return None
            if not line.startswith(b"$"):
                raise Unknown(line) if line.startswith(b"-") else Unreadable(line)
            return (await self.replies.readexactly(int(line[1:]) + 2))[:-2]


if __name__ == "__main__":
    serve(Client)
