"""Runs Faultline against a toy store whose one copy of the data is in this process, and logs what its clients really saw.

Each node only relays to `Store`, so the store is correct unless a subclass plants a bug. The adapter logs each request and
answer by the host's monotonic clock. Both reach this process by a Unix socket on a private tmpfs. A script that calls
`isolate()` goes on in its own PID, mount and network namespaces, so every process in sight is its own. It needs root.
"""

import collections
import heapq
import json
import os
import selectors
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

BIN = os.path.abspath(os.environ.get("FAULTLINE_BIN", "target/release"))
FAULTLINE = BIN + "/faultline"


def now():
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


NODE = r"""
import asyncio, json, os, sys, time
name, path = sys.argv[1:3]
async def main():
    r, w = await asyncio.open_unix_connection(path, limit=1 << 26)
    w.write(json.dumps({"e": "start", "node": name, "founding": "true" in os.environ["FOUNDING"].lower()}).encode() + b"\n")
    waiting = {}
    async def client(cr, cw):
        try:
            while (line := await cr.readline()).endswith(b"\n"):
                waiting[json.loads(line)["uid"]] = cw
                w.write(line)
        except OSError:
            pass
        cw.close()
    class Gossip(asyncio.DatagramProtocol):
        def datagram_received(self, data, _):
            heard.append(json.loads(data))
    heard = []
    udp, _ = await asyncio.get_running_loop().create_datagram_endpoint(Gossip, ("0.0.0.0", 7000))
    async def beat():
        while True:
            t = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
            for peer in sys.argv[3].split(","):
                udp.sendto(json.dumps([name, t]).encode(), (peer, 7000))
            w.write(json.dumps({"e": "beat", "t": t, "wall": time.time_ns(), "heard": heard}).encode() + b"\n")
            heard.clear()
            await asyncio.sleep(0.04)
    server, beats = await asyncio.start_server(client, "0.0.0.0", 7000, backlog=512, limit=1 << 26), asyncio.create_task(beat())
    while line := await r.readline():
        reply = json.loads(line)
        if "exit" in reply:
            os._exit(reply["exit"])
        cw = waiting.pop(reply["uid"], None)
        if cw and not cw.is_closing():
            cw.write(line)
    await asyncio.sleep(3600)
asyncio.run(main())
"""

ADAPTER = r"""
import asyncio, json, os, socket, sys, time
path, patience = sys.argv[1], float(sys.argv[2])
log = socket.socket(socket.AF_UNIX)
log.connect(path)
me, idle, tasks = os.urandom(4).hex(), {}, set()
def tell(**what):
    log.sendall(json.dumps(dict(what, t=time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW))).encode() + b"\n")
async def ask(node, request):
    limit, pool = request["timeout_ms"] / 1000, idle.setdefault(node, [])
    while pool and (pool[-1][0].at_eof() or pool[-1][1].is_closing()):
        pool.pop()[1].close()
    try:
        r, w = pool.pop() if pool else await asyncio.wait_for(asyncio.open_connection(*node.split(":"), limit=1 << 26), limit)
    except (OSError, asyncio.TimeoutError):
        return {"outcome": "failed", "error": "connecting: no"}
    try:
        w.write(json.dumps(dict(request, e="serve")).encode() + b"\n")
        answer = json.loads(await asyncio.wait_for(r.readuntil(), limit + patience))["answer"]
    except (OSError, EOFError, asyncio.TimeoutError):
        w.close()
        return {"outcome": "unknown", "error": "no reply"}
    pool.append((r, w))
    return answer
async def handle(request):
    request["uid"], f = f"{me}.{request['id']}", request["f"]
    tell(e="request", **request)
    answer = {"outcome": "ok"}
    if f == "prepare":
        answers = await asyncio.gather(*(ask(node, request) for node in request["nodes"]))
        answer = next((each for each in answers if each["outcome"] != "ok"), answer)
    elif f == "leader":
        answer["leader"] = request["nodes"][0]
    elif f == "hello":
        answer["models"] = ["transaction", "log", "watch", "lock", "weak-reads", "eventual"]
    elif f not in ("close", "disconnect"):
        answer = await ask(request["node"], request)
    tell(e="answer", uid=request["uid"], answer=answer)
    sys.stdout.write(json.dumps(dict(answer, id=request["id"])) + "\n")
    sys.stdout.flush()
async def main():
    lines = asyncio.StreamReader(limit=1 << 26)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    while line := await lines.readline():
        tasks.add(task := asyncio.create_task(handle(json.loads(line))))
        task.add_done_callback(tasks.discard)
asyncio.run(main())
"""

PLAN = """
[store]
nodes = %(nodes)d
port = 7000
disk = "32 MiB"
ship = ["node.py", "adapter.py"]
command = [%(wrapper)s"/usr/bin/python3", "-SE", "/files/node.py", "{{ node.name }}", "%(socket)s", "{{ peers | each('{address}') | join(',') }}"]
adapter = { kind = "program", command = ["/usr/bin/python3", "-SE", "/files/adapter.py", "%(socket)s", "%(patience)s"] }
env.FOUNDING = "is {{ node.founding }}"
%(store)s
[workload]
model = %(model)s
duration = "%(seconds)ds"
rate = %(rate)d
workers = %(workers)d
keys = %(keys)d
%(workload)s
[faults]
kinds = %(kinds)s
hold = "%(hold)s"
%(faults)s
[tester]
%(tester)s
"""
DEFAULTS = dict(
    nodes=3,
    wrapper="",
    patience=0,
    store="",
    model='"register"',
    seconds=10,
    rate=200,
    workers=20,
    keys=10,
    workload="",
    kinds='["partition"]',
    hold="300ms..700ms",
    faults="",
    tester="",
)


def isolate():
    if os.getpid() != 1:
        os.execvp(
            "unshare",
            ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "--net", sys.executable, "-B", *sys.argv],
        )
    if child := os.fork():  # Process 1 only reaps.
        while (ended := os.wait())[0] != child:
            pass
        os._exit(os.waitstatus_to_exitcode(ended[1]) & 255)
    subprocess.run("ip link set lo up && mount -t tmpfs lab /etc/opt", shell=True).returncode and not_set_up(
        "no namespaces"
    )
    sys.excepthook = lambda *error: (
        sys.__excepthook__(*error),
        print("NOT SET UP:", repr(error[1]), flush=True),
        os._exit(2),
    )


def ok(**fields):
    return dict(fields, outcome="ok")


class Store:
    """One cluster's data. `serve` returns an answer, or (seconds of delay, answer), or None for no reply."""

    def __init__(self, run):
        self.run, self.values, self.lists, self.hidden = run, {}, collections.defaultdict(list), {}

    def serve(self, m, node):
        f, key = m["f"], m["key"]
        if f == "read":
            return ok(value=self.values.get(key))
        if f == "cas" and self.values.get(key) != m["expect"]:
            return ok(swapped=False, found=self.values.get(key))
        if f in ("write", "delete", "cas"):
            self.values[key] = m.get("value")
            return ok(swapped=True) if f == "cas" else ok()
        if f == "transaction-txn":
            return ok(reply={"results": [self.step(key, *next(iter(step.items()))) for step in m["args"]["steps"]]})
        items = self.lists[key]
        if f == "read-list":
            return ok(values=list(items))
        if f in ("append", "enqueue"):
            items.append(m["value"])
        elif f == "ack":
            items[:] = [each for each in items if each != m["receipt"]]
        elif "fifo" in self.run.plan["model"]:
            return ok(value=items.pop(0) if items else None)
        else:
            value = next((each for each in items if self.hidden.get(each, 0) < now()), None)
            self.hidden[value] = now() + 1_800_000_000
            return ok(value=value, receipt=value) if value else ok(value=None)
        return ok()

    def step(self, group, kind, a):
        if kind == "append":
            self.lists[group, a["key"]].append(a["value"])
            return "written"
        if kind == "read":
            return {"list": list(self.lists[group, a["key"]])}
        return {
            "entries": [
                [key, list(self.lists[group, key])]
                for key in range(a["from"], min(a["to"], 64))
                if self.lists[group, key]
            ]
        }


class Run:
    def __init__(self, store_class=Store, flags=(), seed=1, **plan):
        self.folder = tempfile.mkdtemp(prefix="lab-")
        os.chmod(self.folder, 0o755)
        self.out, self.plan = (
            self.folder + "/run",
            dict(DEFAULTS, socket="/etc/opt/" + os.path.basename(self.folder), **plan),
        )
        self.store_class, self.stores, self.founders = store_class, [], set()
        self.requests, self.lives, self.links, self.delayed, self.is_over = {}, [], {}, [], False
        self.unsent = {}
        self.stores.append(store_class(self))
        server = socket.socket(socket.AF_UNIX)
        server.bind(self.plan["socket"])
        os.chmod(self.plan["socket"], 0o777)
        server.listen(128)
        threading.Thread(target=self.listen, args=[server], daemon=True).start()
        for name, text in {
            "node.py": NODE,
            "adapter.py": ADAPTER,
            "plan.toml": (PLAN % self.plan).replace("SOCKET", self.plan["socket"]),
        }.items():
            with open(f"{self.folder}/{name}", "w") as file:
                file.write(text)
            os.chmod(file.name, 0o644)
        command = [
            FAULTLINE,
            "run",
            self.folder + "/plan.toml",
            "--json",
            "--seed",
            str(seed),
            "--out",
            self.out,
            *flags,
        ]
        self.child = subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=open(self.folder + "/stdout", "w"),
            stderr=open(self.folder + "/stderr", "w"),
        )

    def listen(self, server):
        selector = selectors.DefaultSelector()
        selector.register(server, selectors.EVENT_READ)
        while not self.is_over:
            for key, _ in selector.select(0.005 if self.delayed or self.unsent else 0.1):
                if key.fileobj is server:
                    selector.register(server.accept()[0], selectors.EVENT_READ, {"rest": b""})
                    continue
                try:
                    data = key.fileobj.recv(1 << 18)
                except OSError:
                    data = b""
                if not data:
                    selector.unregister(key.fileobj)
                    key.fileobj.close()
                    key.data["ended"] = now()
                *lines, key.data["rest"] = (key.data["rest"] + data).split(b"\n")
                for line in lines:
                    self.hear(json.loads(line), key.fileobj, key.data)
            for link in list(self.unsent):
                self.send(link, None)
            while self.delayed and self.delayed[0][0] <= now():
                self.send(*heapq.heappop(self.delayed)[2:])

    def send(self, link, message):
        try:
            unsent = self.unsent.pop(link, b"") + (json.dumps(message).encode() + b"\n" if message else b"")
            unsent = unsent[link.send(unsent, socket.MSG_DONTWAIT) :]
        except BlockingIOError:
            pass
        except OSError:
            return
        if unsent:
            self.unsent[link] = unsent

    def hear(self, m, link, life):
        event = m.pop("e")
        if event == "start":
            if m["founding"] and m["node"] in self.founders:  # A fresh cluster has no data.
                self.founders.clear()
                self.stores.append(self.store_class(self))
            if m["founding"]:
                self.founders.add(m["node"])
            life.update(m, began=now(), beats=[], segment=len(self.stores))
            self.lives.append(life)
            self.links[m["node"]] = link
        elif event == "beat":
            life["beats"].append(dict(m, wall=m["wall"] - time.time_ns()))
        elif event == "request":
            self.requests.setdefault(m["uid"], {}).update(m, segment=len(self.stores))
        elif event == "answer":
            self.requests[m["uid"]].update(answered=m["t"], answer=m["answer"])
        else:
            self.requests.setdefault(m["uid"], {}).setdefault("served", []).append(now())
            answer = ok() if m["f"] == "prepare" else self.stores[life.get("segment", 0) - 1].serve(m, life.get("node"))
            if isinstance(answer, tuple):
                heapq.heappush(
                    self.delayed, (now() + answer[0] * 1e9, m["uid"], link, {"uid": m["uid"], "answer": answer[1]})
                )
            elif answer:
                self.send(link, {"uid": m["uid"], "answer": answer})

    def wait(self, condition, seconds=90):
        until = time.time() + seconds
        while not condition():
            if self.child.poll() is not None or time.time() > until:
                return False
            time.sleep(0.01)
        return True

    def wait_for_load(self, segment=1):
        return self.wait(
            lambda: any("key" in each and each["segment"] >= segment for each in list(self.requests.values())[-50:])
        )

    def processes(self, kind):
        """This run's processes of a kind: a role's name, "store" or "adapter". The oldest is first."""
        found, waiting = [], [self.child.pid]
        while waiting:
            pid = waiting.pop()
            try:
                for task in os.listdir(f"/proc/{pid}/task"):
                    waiting += map(int, open(f"/proc/{pid}/task/{task}/children").read().split())
                argv = open(f"/proc/{pid}/cmdline").read().split("\0") + ["", ""]
            except OSError:
                continue
            if {"/files/node.py": "store", "/files/adapter.py": "adapter"}.get(argv[2], argv[1]) == kind:
                found.append(pid)
        return sorted(found)

    def signal(self, pids, number=signal.SIGKILL):
        for pid in pids:
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass

    def result(self, seconds=300):
        self.code = self.child.wait(seconds)
        self.is_over = True
        return json.loads(open(self.folder + "/stdout").read() or "{}")

    def export(self):
        path = self.folder + "/history.jsonl"
        self.export_code = subprocess.run(
            [FAULTLINE, "export", self.out, "--to", "jsonl", "--out", path], capture_output=True
        ).returncode
        return [op for op in map(json.loads, open(path)) if "f" in op] if os.path.exists(path) else []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.child.kill()
        self.is_over = True
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.folder, ignore_errors=True)


def outcome(result):
    return f"{result.get('verdict') or result.get('error')} [{'; '.join(each['why'] for each in result.get('reasons', []))[:400]}]"


def not_set_up(why):
    print("NOT SET UP:", why)
    sys.exit(2)


def finish(is_right, what):
    print("right:" if is_right else "BUG:", what)
    sys.exit(0 if is_right else 1)
