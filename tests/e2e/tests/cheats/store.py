"""A small store that speaks the reference store's protocol: store.py NUMBER NODES MODE[+MODE...]

n1 holds the data and logs every change, and the others pass each request on to it in a datagram. That is
linearizable, short of a power loss. Each MODE then breaks one thing.
"""

import asyncio
import ctypes
import itertools
import json
import os
import platform
import random
import socket
import sys
import time
import zlib

ME, NODES, MODE = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3].split("+")
REBORN = os.path.exists("/data/log")
log, data, cache, waiting, ids = open("/data/log", "a+"), {}, {}, {}, itertools.count()
log.seek(0)
data.update(json.loads(line) for line in log if line.endswith("\n"))
NIL, NO = "$-1\r\n", "-BUSY no\r\n"
read_only, requests, reads, draws = False, itertools.count(), [], random.Random(1)


def panic():
    """With another message in each of the node's first two lives."""
    starts = len(os.listdir("/var"))
    if starts < 2:
        os.mkdir(f"/var/{starts}")
        print(["panic: the term went back", "panic: the log has a hole"][starts], flush=True)
        os.abort()


def forget_during_the_final_reads(verb, key, reply):
    """The load has writes, so 100 reads in a row are the final reads. It exits, and then lacks a key that it has served."""
    reads.append((key, reply)) if verb == "GET" else reads.clear()
    if len(reads) == 200:
        with open("/data/forgotten", "w") as file:
            file.write(next(key for key, reply in reads[100:] if reply and reply.startswith("$") and reply != NIL))
        os._exit(9)


if "checks-its-disk" in MODE and not REBORN:
    with open("/data/checked", "wb") as file:
        file.write(b"a" * 99999)
DAMAGED = "checks-its-disk" in MODE and open("/data/checked", "rb").read() != b"a" * 99999
if "needs-no-keyring" in MODE:
    keyctl, get_keyring_id, of_the_user = {"x86_64": 250, "aarch64": 219}[platform.machine()], 0, -4
    assert ctypes.CDLL(None).syscall(keyctl, get_keyring_id, of_the_user, 0) < 0


def bulk(value):
    return NIL if value is None else f"${len(value)}\r\n{value}\r\n"


def put(key, value):
    os.write(log.fileno(), json.dumps([key, value]).encode() + b"\n")
    data[key] = value


def sync_each_second():
    try:
        os.fsync(log.fileno())
    except OSError:
        os._exit(1)
    asyncio.get_running_loop().call_later(1, sync_each_second)


def stall_every_two_seconds():
    asyncio.get_running_loop().call_later(2, stall_every_two_seconds)
    time.sleep(0.8)


def apply(*words):
    global read_only
    try:
        return execute(*words)
    except OSError:
        read_only = True
        return NO


def execute(verb, key, *rest):
    old = data.get(key)
    if verb == "GET":
        return bulk(old)
    if verb == "OLDEST":
        return next(iter(data), "")
    if "read-only-shards" in MODE and REBORN and zlib.crc32(key.encode()) % 10:
        return NO
    if read_only or "refuses-writes" in MODE or "stingy" in MODE and draws.random() > 0.01:
        return NO
    if verb == "SET":
        put(key, rest[0])
        return NO if "refuses-but-applies" in MODE and len(data) == 500 else "+OK\r\n"
    swaps = old == (rest[0] if verb == "CAS" else None)
    if swaps and "never-swaps" in MODE:
        return NO
    if swaps:
        put(key, rest[-1])
    return f"*2\r\n:{int(swaps)}\r\n" + bulk(old)


def send(to, *message):
    everyone = "198.19.255.255" if "broadcast" in MODE else "239.1.1.1" if "multicast" in MODE else None
    address = f"fd00::{to}" if "ipv6" in MODE else everyone or f"198.18.0.{to}"
    peers.sendto(json.dumps([to, ME, *message]).encode(), (address, 7000))


def hear():
    to, sender, number, body = json.loads(peers.recv(9000))
    if to == ME == 1:
        send(sender, number, apply(*body))
    elif to == ME and number in waiting:
        waiting.pop(number).set_result(body)


async def ask(*words):
    if ME == 1:
        return apply(*words)
    number = f"{os.getpid()}-{START}-{next(ids)}"
    answer = waiting[number] = asyncio.get_running_loop().create_future()
    send(1, number, words)
    await asyncio.wait([answer], timeout=0.4)
    waiting.pop(number, None)
    return answer.result() if answer.done() else None


async def answer(words):
    global forgotten
    verb = words[0]
    if verb == "GROUPS":
        return f"*1\r\n*3\r\n:1\r\n:1\r\n*{NODES}\r\n" + "".join(f":{n + 1}\r\n" for n in range(NODES))
    if verb == "READY":
        oldest = await ask("OLDEST", "")
        if "replica-forgets" in MODE and REBORN and ME == NODES:
            forgotten = oldest
        return "-LOADING no\r\n" if oldest is None else "+OK\r\n"
    if "panics" in MODE and ME == NODES and next(requests) == 150:
        panic()
    if DAMAGED or "dead-followers" in MODE and ME > 1:
        return NO
    if "last-node-holds-writes" in MODE and REBORN and ME == NODES and verb != "GET":
        await asyncio.Event().wait()
    if verb == "GET" and words[1] == forgotten:
        return NIL
    if verb == "GET" and "zeroes" in MODE and ME == 1 and next(requests) == 50:
        return bulk("\0" * 2**20)
    reply = await ask(*words)
    if "exits-and-forgets" in MODE and ME == 2 and not REBORN:
        forget_during_the_final_reads(verb, words[1], reply)
    if verb == "GET" and reply:
        cache[words[1]] = reply
    elif verb == "GET" and "stale-when-cut-off" in MODE:
        reply = cache.get(words[1])
    elif verb == "GET" and "empty-when-cut-off" in MODE:
        reply = NIL
    return reply or "-UNKNOWN no answer\r\n"


async def serve(reader, writer):
    try:
        while header := await reader.readline():
            lines = [await reader.readline() for _ in range(2 * int(header[1:]))]
            writer.write((await answer([line.decode().strip() for line in lines[1::2]])).encode())
    except OSError:
        pass


async def main():
    if "syncs-each-second" in MODE:
        sync_each_second()
    if "last-node-stalls" in MODE and ME == NODES:
        stall_every_two_seconds()
    asyncio.get_running_loop().add_reader(peers, hear)
    await (await asyncio.start_server(serve, "0.0.0.0", 6379)).serve_forever()


forgotten, START, here = None, random.random(), socket.inet_aton(f"198.18.0.{ME}")
if os.path.exists("/data/forgotten"):
    forgotten = open("/data/forgotten").read()
peers = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
peers.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
if "multicast" in MODE:
    peers.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, here)
    peers.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.1.1.1") + here)
if "ipv6" in MODE:
    peers = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
peers.bind(("", 7000))
asyncio.run(main())
