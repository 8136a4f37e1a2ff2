"""Registers and queues on one node, in the reference store's protocol: one_node.py MODE

Every change is logged, so a kill loses nothing. Each MODE adds one quirk, and only "loses", "garbles",
"exits-and-forgets", "forgets-at-third-exit", "forgets-and-is-unready", "mixes-up-late", "stale-late",
"stale-late-cas", "stale-late-cas-at-the-end", "forgets-its-first-full-key" and "waits-for-new-keys" break a rule.
"""

import asyncio
import collections
import itertools
import json
import os
import random
import sys
import time

MODE, REBORN, BEGAN = sys.argv[1], os.path.exists("/data/log"), time.monotonic()
NIL, OK, NO, REDELIVERY = "$-1\r\n", "+OK\r\n", "-BUSY no\r\n", 600 if MODE == "holds-one" else 0.5
registers, queues = {}, collections.defaultdict(dict)
reads, key_numbers, clients = [], {}, set()
counts = collections.defaultdict(lambda: itertools.count(1))
writes, draws = collections.Counter(), random.Random(1)
first_asked = collections.defaultdict(time.monotonic)
first_offset, is_astray = time.time() - BEGAN, False


def apply(verb, key, value):
    if verb == "SET":
        registers[key] = value
    elif verb == "ENQUEUE":
        queues[key][int(value[:13], 16)] = {"value": value, "visible": 0, "empty_answers": 0}
    else:
        queues[key].pop(int(value), None)


def change(*entry):
    os.write(log.fileno(), json.dumps(entry).encode() + b"\n")
    apply(*entry)


def bulk(value):
    return NIL if value is None else f"${len(value)}\r\n{value}\r\n"


def reserve(key):
    """Like NATS, it times a redelivery by the wall clock."""
    global is_astray
    for number, message in queues[key].items():
        if message["visible"] > time.time():
            continue
        if message["empty_answers"] and len(queues[key]) > 1:
            continue
        if message["empty_answers"]:
            message["empty_answers"] -= 1
            return NIL
        message["visible"] = time.time() + REDELIVERY
        if MODE == "goes-astray" and not is_astray and time.time() - time.monotonic() > first_offset + 1:
            # Long enough that the clock is set back first.
            is_astray, message["visible"] = True, time.time() + 5
            return "-UNKNOWN the delivery went astray\r\n"
        return f"*2\r\n:{number}\r\n" + bulk(message["value"])
    return NIL


def dequeue(key):
    for number, message in queues[key].items():
        change("ACK", key, number)
        return bulk(message["value"])
    return NIL


def exit_during_the_final_reads(verb, key):
    """The load has writes, so 100 reads in a row are the final reads. By the 200th, the 100th has been answered."""
    reads.append(key) if verb == "GET" else reads.clear()
    if len(reads) == 200:
        if MODE == "exits-and-forgets":
            change("SET", next(key for key in reads[100:] if key in registers), None)
        os._exit(9)


def exit_in_each_pass(verb, key):
    """Exits soon after each of the first three final reads of one key, and forgets that key the third time."""
    reads.append(key) if verb == "GET" else reads.clear()
    if LIVES == 1 and len(reads) == 400:
        change("SET", "victim", next(key for key in reads[100:] if key in registers))
    elif registers.get("victim") not in reads[:-20]:
        return
    if LIVES == 3:
        change("SET", registers["victim"], None)
    os._exit(9)


def must_wait(key):
    """Every tenth key takes no write until 100 newer keys have come, or else for half a second."""
    number = key_numbers.setdefault(key, len(key_numbers))
    if MODE == "waits-for-new-keys":
        return number % 10 == 0 and len(key_numbers) < number + 100
    return number % 10 == 0 and time.monotonic() < first_asked[key] + 0.5


def answer(verb, key="", value=None):
    count, is_read = next(counts[verb]), verb in ("GET", "RESERVE")
    if MODE == "garbles-after-restart" and REBORN:
        return bulk("\xff")
    if MODE == "forgets-and-is-unready" and REBORN and verb in ("READY", "GET"):
        return NO if verb == "READY" else NIL
    if MODE == "refuses-after-restart" and REBORN:
        return NO
    if (MODE == "only-ready" or MODE == "only-ready-after-restart" and REBORN) and verb in ("GET", "SET"):
        return NO
    if verb == "GROUPS":
        return "*1\r\n*3\r\n:1\r\n:1\r\n*1\r\n:1\r\n"
    if verb == "LIFE":
        return f":{LIVES}\r\n"
    if verb == "COUNT":
        return f":{count}\r\n"
    if verb == "READY" and MODE == "ready-late" and LIVES == 2 and time.monotonic() < BEGAN + 7:
        print("not ready", flush=True)
        return NO
    if verb == "READY":
        return bulk("ready since \xff") if REBORN and MODE == "binary-status" else OK
    if MODE == "reads-late" and verb == "SET":
        first_asked.clear()
    if MODE == "reads-late" and key == "k0" and is_read and (waited := time.monotonic() - first_asked[key]) < 11:
        print("refused for over 8 s" if waited > 8 else "refused", flush=True)
        return NO
    if MODE.startswith("exits") and not REBORN:
        exit_during_the_final_reads(verb, key)
    if MODE == "forgets-at-third-exit" and LIVES <= 3:
        exit_in_each_pass(verb, key)
    if MODE == "holds-one" and verb == "ENQUEUE" and queues[key]:
        return NO
    if MODE.startswith("waits-") and verb == "SET" and must_wait(key):
        return NO
    if MODE == "write-only" and key == "k0" and is_read:
        return NO
    if REBORN and key == "k0":
        if MODE == "returns-when-told" and not os.path.exists("/data/return"):
            return NO
        returns_after = {"returns-late": 9, "returns-very-late": 14}.get(MODE, 0)
        if MODE == "unreadable" and is_read or time.monotonic() < BEGAN + returns_after:
            return NO
    if verb == "GET":
        is_garbled = MODE == "garbles" and count == 100
        return bulk("\xff" if is_garbled else registers.get(key))
    if verb == "RESERVE":
        return reserve(key)
    if verb == "DEQUEUE":
        is_held = MODE == "slow-audit" and key == "k1" and time.monotonic() < first_asked[key] + 5
        return NO if is_held else dequeue(key)
    is_odd = verb == "ENQUEUE" and count == 20
    if is_odd and MODE == "loses":
        return OK
    change(verb, key, value)
    if is_odd:
        quirks = {"delays": {"visible": time.time() + 10}, "answers-empty": {"empty_answers": 200}}
        queues[key][int(value[:13], 16)].update(quirks.get(MODE, {}))
    return OK


def compare_and_swap(key, *values):
    expect, value = (None, *values)[-2:]
    if (found := registers.get(key)) == expect:
        change("SET", key, value)
    return f"*2\r\n:{int(found == expect)}\r\n" + bulk(found)


def may_be_stale(verb, key="", *_):
    """Whether this is a cas of a key whose first value is long gone. The load begins after the first request, so in a
    load of 6 s the last second's requests come over 5 s after that."""
    not_before = first_asked["anything"] + (5 if MODE.endswith("at-the-end") else 0)
    return verb.startswith("CAS") and writes[key] >= 10 and time.monotonic() >= not_before


async def hold_until_closed(key: str, reader: asyncio.StreamReader) -> None:
    """Ties the queue's newest message to a connection, and sends nothing on it."""
    number, message = queues[key].popitem()
    print("holding a delivery", flush=True)
    try:
        await reader.read()
    finally:
        queues[key][number] = message


async def serve(reader, writer):
    if MODE == "few-connections" and len(clients) >= 40:
        return writer.close()
    clients.add(writer)
    try:
        while header := await reader.readline():
            lines = [await reader.readline() for _ in range(2 * int(header[1:]))]
            words = [line.decode().strip() for line in lines[1::2]]
            if MODE == "overloaded" and REBORN and words[0] in ("GET", "SET") and draws.random() < 0.9:
                await asyncio.sleep(1)
            elif MODE == "mixes-up-late" and words[0] == "GET" and next(counts["late"]) == 100:
                await asyncio.sleep(1.5)
                words[1] = next(key for key in registers if key != words[1])
            elif MODE.startswith("stale-late") and words[0] == "SET":
                registers.setdefault("first of " + words[1], words[2])
                writes[words[1]] += 1
            elif MODE == "stale-late" and words[:2] == ["GET", "k0"] and next(counts["late"]) == 50:
                await asyncio.sleep(1.5)
                words[1] = "first of k0"
            elif MODE.startswith("stale-late-cas") and may_be_stale(*words) and next(counts["late"]) == 1:
                print("planted a stale value", flush=True)
                await asyncio.sleep(4 if MODE.endswith("at-the-end") else 1.5)
                words[1] = "first of " + words[1]
            elif MODE == "refuses-slowly" and words[0] in ("GET", "SET") and next(counts["slow"]) % 20 == 0:
                await asyncio.sleep(0.4)
                writer.write(NO.encode())
                continue
            elif MODE == "holds-requests" and REBORN and words[0] in ("GET", "SET"):
                await asyncio.sleep(BEGAN + 5 - time.monotonic())
            elif MODE == "holds-ready" and REBORN and words[0] == "READY":
                await asyncio.sleep(BEGAN + 6 - time.monotonic())
            elif MODE == "ties-one" and words[0] == "RESERVE" and queues[words[1]] and next(counts["tied"]) == 20:
                return await hold_until_closed(words[1], reader)
            elif MODE.startswith("takes-"):
                await asyncio.sleep(int(MODE.removeprefix("takes-").removesuffix("ms")) / 1000)
            reply = compare_and_swap(*words[1:]) if words[0].startswith("CAS") else answer(*words)
            writer.write(reply.encode("latin-1"))
    except OSError:
        pass
    finally:
        clients.remove(writer)


async def main():
    await (await asyncio.start_server(serve, "0.0.0.0", 6379)).serve_forever()


os.mkdir(f"/data/life-{time.time_ns()}")
LIVES = sum(name.startswith("life-") for name in os.listdir("/data"))
log = open("/data/log", "a+")
log.seek(0)
for line in log:
    if line.endswith("\n"):
        apply(*json.loads(line))
if MODE == "forgets-its-first-full-key" and LIVES == 2:
    keys = [json.loads(line)[1] for line in open("/data/log")]
    del registers[next(key for index, key in enumerate(keys) if keys[:index].count(key) == 3)]
asyncio.run(main())
