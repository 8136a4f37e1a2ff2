"""One durable, linearizable node that speaks the reference store's protocol. Options, as NAME=VALUE:

link=1        it finds its log through the symbolic link /data/current, as many stores do (no bug)
busy=SHARE    it refuses this share of requests with BUSY, which has no effect (no bug)
stall=A:B     after each A seconds of serving it answers nothing for B seconds, like a collector's pause
drop=1        at its start it drops what another release wrote
lazy=S        for S seconds after each start, it says that the keys of another release are absent
late=1        once writes have ceased, it answers one read after 1.3 s, with bytes that nobody wrote
slow=S        each start but the first takes S seconds
forward=HOST  it passes each request on to that node (no bug)
garble=N      with `forward`, its replies for the keys below kN can't be decoded
nodes=N       how many nodes it names as members
log=PATH      where its log is
release=NAME  the release that its writes are marked with
"""

import asyncio
import os
import random
import sys
import time

OPTIONS = dict(word.split("=", 1) for word in sys.argv[1:])
RELEASE = OPTIONS.get("release", "old").encode()
LOG = OPTIONS.get("log", "/data/log")
if "link" in OPTIONS:
    LOG = "/data/current/log"
    if not os.path.exists("/data/current"):
        os.mkdir(generation := f"/data/generation-{time.time_ns()}")
        os.symlink(generation, "/data/current")
registers, inherited = {}, set()
if os.path.exists(LOG):
    time.sleep(float(OPTIONS.get("slow", 0)))
    for line in open(LOG, "rb"):
        if line.endswith(b" .\n") and len(line.split()) == 4:
            release, key, value, _ = line.split()
            if release == RELEASE or "drop" not in OPTIONS:
                registers[key] = value
                (inherited.discard if release == RELEASE else inherited.add)(key)
log = open(LOG, "ab", buffering=0)
log.write(b"\n")
started = served_since = time.monotonic()
last_write, reads_since_write = None, 0


async def answer(verb, key=None, value=None, *_):
    global served_since, reads_since_write, last_write
    if verb == b"GROUPS":
        members = range(1, int(OPTIONS.get("nodes", 1)) + 1)
        return b"*1\r\n*3\r\n:1\r\n:1\r\n*%d\r\n" % len(members) + b"".join(b":%d\r\n" % member for member in members)
    if verb == b"GROUPOF":
        return b":0\r\n"
    if verb in (b"READY", b"PING"):
        return b"+OK\r\n"
    if "stall" in OPTIONS:
        every, lasting = map(float, OPTIONS["stall"].split(":"))
        if time.monotonic() - served_since > every:
            print("stalls for", lasting, flush=True)
            time.sleep(lasting)
            served_since = time.monotonic()
    if random.random() < float(OPTIONS.get("busy", 0)):
        return b"-BUSY try again\r\n"
    if verb == b"SET":
        log.write(b"%s %s %s .\n" % (RELEASE, key, value))
        registers[key], reads_since_write, last_write = value, 0, time.monotonic()
        return b"+OK\r\n"
    if verb == b"GET":
        value = registers.get(key)
        if key in inherited and time.monotonic() - started < float(OPTIONS.get("lazy", 0)):
            print("the bug fired: said that", key.decode(), "is absent", flush=True)
            value = None
        reads_since_write += key not in inherited
        if last_write and reads_since_write > 80 and value and key not in inherited and OPTIONS.pop("late", None):
            print("the bug fired: a late, damaged reply for", key.decode(), flush=True)
            await asyncio.sleep(1.3)
            value = b"Z" * len(value)
        return b"$-1\r\n" if value is None else b"$%d\r\n%s\r\n" % (len(value), value)
    return b"-ERR no such command\r\n"


async def forwarded(words, reader, writer):
    if words[0] == b"GET" and "garble" in OPTIONS and int(words[1][1:]) < int(OPTIONS["garble"]):
        print("the bug fired: garbled", words[1].decode(), flush=True)
        return b"\0\0\0\0\r\n"
    writer.write(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words))
    line = await reader.readuntil()
    return line + (await reader.readexactly(int(line[1:]) + 2) if line[:1] == b"$" and line[1:2] != b"-" else b"")


async def serve(reader, writer):
    try:
        primary = "forward" in OPTIONS and await asyncio.open_connection(OPTIONS["forward"], 6379)
        while header := await reader.readline():
            words = []
            for _ in range(int(header[1:])):
                words.append((await reader.readexactly(int((await reader.readline())[1:]) + 2))[:-2])
            writer.write(await (forwarded(words, *primary) if primary and words[0] != b"GROUPS" else answer(*words)))
    except (OSError, EOFError, ValueError):
        pass
    writer.close()


async def main():
    await (await asyncio.start_server(serve, "0.0.0.0", 6379, backlog=2000)).serve_forever()


asyncio.run(main())
