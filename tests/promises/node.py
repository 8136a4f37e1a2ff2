"""One node of the audit's store: node.py NAME ADDRESS PORT PEER,PEER

It passes each request to the one copy of the data in `truth.py`, so the store is correct by construction.
It also reports what happens to it: its starts, its disk, its wall clock, and which peers it hears.
"""

import ctypes
import json
import os
import select
import signal
import socket
import sys
import time


def now():
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


name, address, port, peers = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4].split(",")
truth = socket.socket(socket.AF_UNIX)
truth.connect("/etc/opt/truth")


def tell(**what):
    return truth.sendall(json.dumps(what).encode() + b"\n")


synced, unsynced = (os.open(f"/data/{each}", os.O_RDWR | os.O_CREAT) for each in ("synced", "unsynced"))
found = [int(text) if (text := os.pread(fd, 12, 0)).isdigit() else 0 for fd in (synced, unsynced)]
for fd in (synced, unsynced, os.open("/data", os.O_RDONLY)):
    os.fsync(fd)
tell(e="start", node=name, t=now(), synced=found[0], unsynced=found[1], founding=os.environ["FOUNDING"])
print("<script>audit_canary()</script>", flush=True)
counter, read_only = max(found), False
syncs_all = "SYNCS_ALL" in os.environ
if syncs_all:  # Python's handlers lack SA_RESTART, and `sync` has no result that could show an interruption.
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)


def check_timer(*_: object) -> None:
    """Linux never ends a timer early, so a store may assert that."""
    global timer_set
    if time.monotonic() < timer_set + 0.1:
        os.abort()
    timer_set = time.monotonic()
    signal.setitimer(signal.ITIMER_REAL, 0.1)


if "CHECKS_TIMERS" in os.environ:
    timer_set = time.monotonic() - 1
    signal.signal(signal.SIGALRM, check_timer)
    check_timer()

server = socket.create_server((address, port), backlog=512)
gossip = socket.socket(type=socket.SOCK_DGRAM)
gossip.bind((address, port))
gossip.setblocking(False)
poller = select.poll()
for each in (server, gossip, truth):
    poller.register(each, select.POLLIN)
clients, buffers, waiting, heard, next_beat, beats = {}, {truth.fileno(): b""}, {}, [], 0, 0

links: dict[int, tuple[socket.socket, str]] = {}  # Idle connections to the peers, which show how a peer ends.


def link_to_peers() -> None:
    for peer in set(peers) - {address} - {peer for _, peer in links.values()}:
        link = socket.socket()
        link.settimeout(0.005)
        if link.connect_ex((peer, port)):
            link.close()
        else:
            links[link.fileno()] = link, peer
            poller.register(link, select.POLLIN)


def die(cause: object) -> None:
    """Some stores end themselves with SIGKILL, or have a watchdog that does."""
    me = os.getpid()
    if cause == "sigkill" or cause == "watchdog" and not os.fork():
        os.kill(me, signal.SIGKILL)
    elif cause == "watchdog":
        os.wait()
    os._exit(137 if cause == "137" else 42)


def lines(sock):
    try:
        data = sock.recv(1 << 16)
    except OSError:
        data = b""
    if not data:
        return None
    *whole, buffers[sock.fileno()] = (buffers[sock.fileno()] + data).split(b"\n")
    return [json.loads(line) for line in whole]


while True:
    for fd, _ in poller.poll(0 if os.environ.get("SPINS") == name else max(0, (next_beat - now()) / 1e6)):
        if fd == server.fileno():
            client = server.accept()[0]
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            clients[client.fileno()], buffers[client.fileno()] = client, b""
            poller.register(client, select.POLLIN)
        elif fd == gossip.fileno():
            try:
                while True:
                    heard.append(json.loads(gossip.recv(200)) + [now()])
            except OSError:
                pass
        elif fd == truth.fileno():
            replies = lines(truth)
            if replies is None:
                time.sleep(3600)
            for reply in replies:
                client = waiting.pop(reply["uid"], None)
                try:
                    if client and not reply.get("drop"):
                        client.sendall(json.dumps(reply).encode() + b"\n")
                except OSError:
                    pass
                if reply.get("segfault") and not os.fork():
                    ctypes.string_at(0)
                elif reply.get("segfault"):
                    os.wait()
                if reply.get("crash"):
                    tell(e="crash", t=now())
                    die(reply["crash"])
        elif fd in links:
            poller.unregister(fd)
            link, peer = links.pop(fd)
            link.close()
            tell(e="hangup", t=now(), peer="n" + peer.split(".")[-1])
        elif fd in clients:
            requests = lines(clients[fd])
            if requests is None:
                poller.unregister(fd)
                clients.pop(fd).close()
            for request in requests or []:
                waiting[request["uid"]] = clients[fd]
                tell(e="serve", t=now(), wall=time.time_ns(), **request)
    if now() >= next_beat:
        next_beat, beats = now() + int(os.environ.get("BEAT_MS", 30)) * 1_000_000, beats + 1
        for peer in peers:
            try:
                gossip.sendto(json.dumps([name, now()]).encode(), (peer, port))
            except OSError:
                pass
        if "LINKS" in os.environ:
            link_to_peers()
        if beats == 100 and "OUTGROWS" in os.environ:  # It asks for twice the plan's disk, and exits if refused.
            os.posix_fallocate(unsynced, 0, 64 << 20)
        took = None
        if beats % 4 == 1 and not read_only:
            try:
                began = now()
                os.pwrite(synced, b"%012d" % (counter + 1), 0)
                if syncs_all:
                    os.sync()
                else:
                    os.fsync(synced)
                    os.pwrite(unsynced, b"%012d" % (counter + 1), 0)
                counter, took = counter + 1, now() - began
            except OSError:
                if (
                    "TURNS_READ_ONLY" not in os.environ
                ):  # Some stores exit, and some refuse writes until they are restarted.
                    raise
                read_only = True
                tell(e="read-only")
        before, wall, after = now(), time.time_ns(), now()
        tell(
            e="beat",
            t=after,
            wall=wall - after if after - before < 1e6 else None,
            clocks=[wall, time.monotonic_ns()],
            heard=heard,
            counter=counter,
            cpu=time.process_time_ns(),
            sync=took,
        )
        heard = []
