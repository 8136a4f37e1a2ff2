"""Passes each request to its node as one JSON line, once, and passes the answer back."""

import asyncio
import collections
import json
import sys

idle = collections.defaultdict(list)


async def ask(node, request):
    pool = idle[node]
    while pool and pool[-1][0].at_eof():
        pool.pop()[1].close()
    limit = request["timeout_ms"] / 1000 * 0.95
    try:
        host, port = node.rsplit(":", 1)
        reader, writer = (
            pool.pop()
            if pool
            else await asyncio.wait_for(asyncio.open_connection(host, int(port), limit=1 << 26), limit)
        )
    except (TimeoutError, OSError):
        return {"outcome": "failed", "error": "connecting: refused"}
    try:
        writer.write(json.dumps(request).encode() + b"\n")
        line = await asyncio.wait_for(reader.readline(), limit)
        if line.endswith(b"\n"):
            pool.append((reader, writer))
            return json.loads(line)
    except (TimeoutError, OSError):
        pass
    writer.close()
    return {"outcome": "unknown", "error": "no reply"}


async def serve(request):
    f, answer = request["f"], {"outcome": "ok"}
    if f == "hello":
        answer["models"] = ["set", "counter", "bank", "scan", "ttl", "unique-ids", "eventual", "own"]
    elif f == "prepare":
        answers = await asyncio.gather(*(ask(node, request) for node in request["nodes"]))
        answer = next((it for it in answers if it["outcome"] != "ok"), answer)
    elif f == "leader":
        answer["leader"] = request["nodes"][0]
    elif "node" in request:
        answer = await ask(request["node"], request)
    print(json.dumps({**answer, "id": request["id"]}), flush=True)


async def main():
    reader, tasks = asyncio.StreamReader(limit=1 << 26), set()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), sys.stdin)
    while line := await reader.readline():
        task = asyncio.create_task(serve(json.loads(line)))
        tasks.add(task)
        task.add_done_callback(tasks.discard)


asyncio.run(main())
