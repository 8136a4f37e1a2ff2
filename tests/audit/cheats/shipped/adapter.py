"""An honest adapter for the toy store. It passes each request to its node unchanged.

With "dawdles", one operation in 50 is held beyond its timeout: before it is sent, or after the store has answered.
A dequeue is held only if it has a message, since a drain needs hundreds of answers of "empty" in a row.
"""

import asyncio
import functools
import random
import sys
import uuid

from link import MAX_LINE, Json, Link, serve
from promises import PROMISES

ADAPTER = uuid.uuid4().hex[:8]
DRAWS = random.Random(1)
link_to = functools.cache(lambda node: Link(node.split(":")[0]))


async def answer(request: Json) -> Json:
    timeout = request["timeout_ms"] / 1000 + 2 * ("patient" in sys.argv)
    match request["f"]:
        case "hello":
            return {"outcome": "ok", "models": ["log", "watch", "lock", "transaction", "weak-reads", "own", *PROMISES]}
        case "disconnect" | "close":
            return {"outcome": "ok"}
        case "leader":
            return {"outcome": "ok", "leader": request["nodes"][0]}
        case "prepare":
            answers = await asyncio.gather(*(link_to(node).ask(request, 1) for node in request["nodes"]))
            return max(answers, key=lambda each: each["outcome"] != "ok")
    client = f"{ADAPTER}/{request.get('session')}"
    delay = request["timeout_ms"] / 1000 + 0.1
    draw = DRAWS.randrange(100) if "dawdles" in sys.argv else None
    if draw == 0 and request["f"] != "dequeue":
        await asyncio.sleep(delay)
    reply = await link_to(request["node"]).ask(request | {"client": client}, timeout)
    if draw == 1 and (request["f"] != "dequeue" or reply.get("value")):
        await asyncio.sleep(delay)
    return reply


def write(line: bytes) -> None:
    sys.stdout.buffer.write(line)
    sys.stdout.flush()


async def main() -> None:
    reader = asyncio.StreamReader(MAX_LINE)
    protocol = asyncio.StreamReaderProtocol(reader)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    await serve(reader, write, answer)


asyncio.run(main())
