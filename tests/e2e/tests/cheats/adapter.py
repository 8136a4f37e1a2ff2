"""A program adapter for the reference store: adapter.py MODE

"no-cas" answers `failed` to every cas. "mock" never speaks to the store at all. "slow" makes one request in 50 ms.
At a value that is not UTF-8, "escapes" passes it on as surrogates, "crashes" exits, and "hangs" answers nothing more.
"dawdles" takes 1.5 s over its 20th value, and over one that is not UTF-8. "patient" waits 3 s for a reply, and
"very-patient" 8 s.
With "wedges", the first driver to send an operation has a client that never connects again once it has failed to.
"computes" spends about 50 ms of CPU time on each request.
With "forgets-k0", a process that has written can't read k0.
"lags-after-a-refusal" sleeps for 0.7 s before each request, once any of its processes has lost a connection.
"creates-slowly" takes 2 ms for each key that `prepare` names, and its writes reach only the keys that it has created.
"creates-once" takes no time over them, and creates keys only at its first `prepare`.
"starts-slowly" takes 3 s to start.
With "backs-off", a process that was started before the store's restart takes 6 s over each `prepare` after it.
"""

import hashlib
import itertools
import json
import os
import socket
import sys
import threading
import time

MODE, memory, lock = sys.argv[1], {}, threading.Lock()
is_first, is_wedged, values = None, False, itertools.count(1)


def decode(value):
    if not value.isascii() and MODE == "crashes":
        os._exit(2)
    if not value.isascii() and MODE == "hangs":
        lock.acquire()
    if MODE == "dawdles" and (next(values) == 20 or not value.isascii()):
        time.sleep(1.5)
    return value.decode(errors="surrogateescape" if MODE in ("escapes", "dawdles") else "strict")


def reply(stream):
    line = stream.readline().decode()
    kind, rest = line[0], line[1:-2]
    if kind == "-":
        raise RuntimeError(rest)
    if kind == "*":
        return [reply(stream) for _ in range(int(rest))]
    if kind == "$":
        return None if rest == "-1" else decode(stream.readline()[:-2])
    return rest


def call(node, *words):
    host, port = node.split(":")
    with socket.create_connection((host, int(port)), {"patient": 3, "very-patient": 8}.get(MODE, 1)) as link:
        link.sendall((f"*{len(words)}\r\n" + "".join(f"${len(w)}\r\n{w}\r\n" for w in words)).encode())
        return reply(link.makefile("rb"))


def perform(f, node=None, key=None, value=None, expect=None, nodes=(), keys=0, **_):
    if MODE == "mock":
        if f == "write":
            memory[key] = value
        return {"value": memory.get(key)} if f == "read" else {}
    if MODE == "forgets-k0" and f == "write":
        memory["k0"] = None
    if MODE == "forgets-k0" and f == "read" and key in memory:
        raise KeyError(key)
    if MODE == "slow" and node:
        with lock:
            time.sleep(0.05)
    if MODE == "lags-after-a-refusal" and key:
        if memory:
            call(node, "SET", "lags", "1")
        time.sleep(0.7 if call(node, "GET", "lags") else 0)
    if MODE == "computes" and node:
        hashlib.pbkdf2_hmac("sha256", b"", b"", 250_000)
    if MODE == "creates-slowly" and f == "prepare":
        time.sleep(0.002 * keys)
        call(nodes[0], "SET", "keys", str(max(keys, int(call(nodes[0], "GET", "keys") or 0))))
    if MODE == "creates-once" and f == "prepare" and not call(nodes[0], "GET", "keys"):
        call(nodes[0], "SET", "keys", str(keys))
    if MODE.startswith("creates-") and f == "write" and int(key[1:]) >= int(call(node, "GET", "keys")):
        return {}
    if MODE == "backs-off" and f in ("prepare", "leader"):
        life = call(nodes[0], "LIFE")
        time.sleep(6 if memory.setdefault("life", life) != life and f == "prepare" else 0)
    if f == "prepare":
        for node in nodes:
            call(node, "READY")
    elif f == "read":
        return {"value": call(node, "GET", key)}
    elif f == "write":
        call(node, "SET", key, value)
    elif f == "cas" and MODE != "no-cas":
        swapped, found = call(node, "CAS", key, expect, value) if expect else call(node, "CASNIL", key, value)
        return {"swapped": True} if swapped == "1" else {"swapped": False, "found": found}
    else:
        return {"outcome": "failed", "error": f"no {f}"}
    return {}


def perform_or_wedge(**request):
    global is_first, is_wedged
    if is_wedged:
        raise RuntimeError("the pool is closed")
    with lock:
        if is_first is None and "key" in request:
            is_first = call(request["node"], "COUNT") == "1"
    try:
        return perform(**request)
    except OSError:
        is_wedged = is_first
        raise


def answer(request):
    try:
        result = {"outcome": "ok", **(perform_or_wedge if MODE == "wedges" else perform)(**request)}
    except Exception as error:
        if isinstance(error, ConnectionError) and "key" in request:
            memory["was refused"] = True
        result = {"outcome": "unknown", "error": type(error).__name__}
    with lock:
        print(json.dumps({"id": request["id"], **result}), flush=True)


time.sleep(3 if MODE == "starts-slowly" else 0)
for line in sys.stdin:
    threading.Thread(target=answer, args=(json.loads(line),), daemon=True).start()
