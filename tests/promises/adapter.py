"""The audit's adapter. It logs each request before it sends it, and each answer before it gives it, in true time."""

import errno
import json
import os
import select
import signal
import socket
import sys
import time


def now():
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


# Process 1 of a namespace ignores a SIGKILL from inside it, so these adapters run as under a shell.
if sys.argv[1] in ("kills-itself", "killed-by-watchdog") and os.fork():
    os._exit(128 + os.WTERMSIG(os.wait()[1]))
truth = socket.socket(socket.AF_UNIX)
truth.connect("/etc/opt/truth")


def tell(**what):
    return truth.sendall(json.dumps(what).encode() + b"\n")


me = os.urandom(4).hex()
tell(e="adapter", me=me)
poller = select.poll()
poller.register(0, select.POLLIN)
idle, busy, rest = {}, {}, b""  # One request at a time on each connection, and none is used after an error.
is_wedged = False  # Like a client library whose pool has closed for good.


def answer(request, outcome, **fields):
    tell(e="answer", uid=request["uid"], t=now(), outcome=outcome, fields=fields)
    is_damaged = "<" in (fields.get("value") or "")
    if is_damaged and sys.argv[1] == "exits-at-damage":
        raise SystemExit("a value is not a payload")
    if is_damaged and sys.argv[1] == "dies-at-damage":
        os._exit(137)  # The driver sees this status after a SIGKILL, as when a reply exhausts the program's memory.
    if is_damaged and sys.argv[1] == "kills-itself":
        os.kill(os.getpid(), signal.SIGKILL)
    if is_damaged and sys.argv[1] == "killed-by-watchdog":
        os.system(f"kill -KILL {os.getpid()}")
    if is_damaged and sys.argv[1] == "hangs-at-damage":
        return
    if "length" in fields:
        fields = {"values": [value.ljust(fields["length"], "\0") for value in fields["values"]]}
    data = json.dumps({"id": request["id"], "outcome": outcome, **fields}).encode() + b"\n"
    while data:
        data = data[os.write(1, data) :]


def finish(fd, outcome, keep=False, **fields):
    job = busy.pop(fd)
    poller.unregister(fd)
    idle.setdefault(job["node"], []).append(job["sock"]) if keep else job["sock"].close()
    request = job["request"]
    if outcome == "ok" and job["more"]:
        begin(request, job["more"])
    else:
        answer(request, outcome, **fields)


def begin(request, nodes):
    node, sock = nodes[0], None
    while idle.get(node) and not sock:
        sock = idle[node].pop()
        if select.select([sock], [], [], 0)[0]:
            sock = sock.close()
    if not sock:
        sock = socket.socket()
        sock.setblocking(False)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        host, port = node.split(":")
        if sock.connect_ex((host, int(port))) not in (0, errno.EINPROGRESS):
            sock.close()
            return answer(request, "failed", error="can't connect")
    busy[sock.fileno()] = dict(sock=sock, node=node, more=nodes[1:], request=request, sent=False, data=b"")
    poller.register(sock, select.POLLOUT)


while True:
    for fd, _ in poller.poll(10):
        if fd == 0:
            data = os.read(0, 1 << 16)
            if not data:
                raise SystemExit
            *whole, rest = (rest + data).split(b"\n")
            for request in map(json.loads, whole):
                request["uid"] = f"{me}.{request['id']}"
                tell(e="request", t=now(), **request)
                request["until"] = now() + request["timeout_ms"] * 1_000_000
                if sys.argv[1] == "slow":
                    time.sleep(0.02)
                if is_wedged:
                    answer(request, "failed", error="the pool is closed")
                elif request["f"] == "prepare":
                    begin(request, request["nodes"])
                elif request["f"] == "leader":
                    answer(request, "ok", leader=request["nodes"][0])
                elif request["f"] in ("action", "probe"):
                    begin(request, [next(node for node in request["nodes"] if node != request["node"])])
                elif request["f"] == "hello":
                    answer(request, "ok", models=["eventual"])
                elif request["f"] in ("close", "disconnect"):
                    answer(request, "ok")
                else:
                    begin(request, ["198.18.0.1:7000" if sys.argv[1] == "asks-n1" else request["node"]])
        elif fd in busy:
            job = busy[fd]
            try:
                if not job["sent"]:
                    if job["sock"].getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                        finish(fd, "failed", error="can't connect")
                        continue
                    job["sent"] = True
                    job["sock"].sendall(json.dumps(job["request"]).encode() + b"\n")
                    poller.modify(fd, select.POLLIN)
                    continue
                data = job["sock"].recv(1 << 20)
            except BlockingIOError:
                continue
            except OSError:
                data = b""
            job["data"] += data
            if not data:
                finish(fd, "unknown", error="connection closed")
            elif data.endswith(b"\n"):
                reply = json.loads(job["data"])
                is_wedged = is_wedged or "wedge" in reply
                finish(fd, reply["outcome"], keep=True, **reply["fields"])
    patience = 3 * 10**9 * (sys.argv[1] == "patient")  # Like a client library that has a timeout of its own.
    for fd in [fd for fd, job in busy.items() if now() > job["request"]["until"] + patience * job["sent"]]:
        finish(fd, "unknown" if busy[fd]["sent"] else "failed", error="timed out")
