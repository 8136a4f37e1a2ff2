"""The store's one copy of its data, and the true log of the run. Nodes and adapters reach it by a Unix socket."""

import collections
import heapq
import json
import os
import random
import selectors
import socket
import threading
import time

from backups import Backups


def now():
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


S, MS = 10**9, 10**6
OPS = ("read", "write", "delete", "cas", "read-list", "append", "enqueue", "dequeue")


class Truth(threading.Thread):
    """`how` holds the store's legal behaviour, and its one planted bug: see `scenarios.py`."""

    def __init__(self, how, seed, nodes):
        super().__init__(daemon=True)
        self.how, self.random, self.nodes = how, random.Random(seed), nodes
        self.requests, self.incarnations, self.plants = {}, [], []
        self.registers, self.lists, self.queues = {}, collections.defaultdict(list), collections.defaultdict(list)
        self.writes, self.seen_at = collections.defaultdict(list), collections.defaultdict(set)
        self.revision, self.first_op, self.model, self.redelivery = 0, None, None, 0
        self.delayed, self.armed, self.phase, self.on_plant, self.stopped = [], False, None, None, False
        self.removed, self.links, self.before_crash = set(), {}, lambda node: None
        self.restarted, self.has_wedged, self.unreadable = None, False, None
        self.arrivals: list[int] = []
        self.checks: list[dict] = []
        self.backups = Backups(how.get("flaw"), self.random)
        self.founders: set[str] = set()
        self.segments: list[int] = [0]  # When each cluster was founded.
        self.abandoned: dict[str, list[dict]] = {}  # The queues of the clusters that were replaced.
        self.pending: list[tuple[int, dict, str]] = []  # Writes that will take effect long after they timed out.
        self.server = socket.socket(socket.AF_UNIX)
        self.server.bind("/etc/opt/truth")
        os.chmod("/etc/opt/truth", 0o777)
        self.server.listen(128)

    def run(self):
        selector = selectors.DefaultSelector()
        selector.register(self.server, selectors.EVENT_READ)
        while True:
            ready = selector.select(0.002 if self.delayed else 0.1)
            if self.stopped and not ready:
                return
            for key, _ in ready:
                if key.fileobj is self.server:
                    selector.register(self.server.accept()[0], selectors.EVENT_READ, {"rest": b""})
                    continue
                try:
                    data = key.fileobj.recv(1 << 18)
                except OSError:
                    data = b""
                if not data:
                    selector.unregister(key.fileobj)
                    key.fileobj.close()
                    key.data.get("incarnation", {})["ended"] = now()
                *whole, key.data["rest"] = (key.data["rest"] + data).split(b"\n")
                for line in whole:
                    self.hear(json.loads(line), key.fileobj, key.data)
            while self.delayed and self.delayed[0][0] <= now():
                self.send(*heapq.heappop(self.delayed)[2:])
            while self.pending and self.pending[0][0] <= now() and self.phase == "running":
                _, m, node = self.pending.pop(0)
                self.requests[m["uid"]]["applied"] = [(now(), node)]
                self.apply(m, node, {})

    def send(self, sock, reply):
        try:
            sock.send(json.dumps(reply).encode() + b"\n", socket.MSG_DONTWAIT)
        except OSError:
            pass

    def hear(self, m, sock, peer):
        event = m.pop("e")
        if event == "start":
            peer["incarnation"] = dict(m, beats=[], served=[], ended=None, crashed=None)
            self.incarnations.append(peer["incarnation"])
            self.links[m["node"]] = sock
            if m["founding"].lower() == "is false":
                self.backups.restart(now())
            elif now() > self.backups.restored + 2 * S:
                self.found(m)
            if self.how.get("in_memory") and len(self.incarnations) > self.nodes:
                self.registers.clear()
            if self.armed and len(self.incarnations) > self.nodes:
                self.restarted = self.restarted or now()
        elif event == "read-only":
            peer["incarnation"]["read-only"] = True
            self.on_plant and self.on_plant()
        elif event == "beat":
            m["wall"] = m["wall"] and m["wall"] - (
                time.time_ns() - now()
            )  # How far the node's clock is from the host's.
            peer["incarnation"]["beats"].append(dict(m, at=now()))
            if self.how.get("bug") == "restart-crash" and len(self.incarnations) > self.nodes and not self.plants:
                self.plant({"uid": None}, node=peer["incarnation"]["node"])
                self.send(sock, {"uid": None, "crash": True})
        elif event == "check":
            self.answer_check(sock)
        elif event in ("backup", "restore"):
            if event == "backup":
                self.backups.back_up(now())
            elif all(each["ended"] for each in self.incarnations):  # The first node restores the one copy.
                self.backups.restore(now())
            self.send(sock, {"code": 0})
        elif event == "hangup":
            peer["incarnation"].setdefault("hangups", []).append(m)
        elif event == "crash":
            peer["incarnation"]["crashed"] = m["t"]
        elif event == "request":
            self.requests.setdefault(m["uid"], {}).update(m)
            if m["f"] in OPS and not self.first_op:
                self.first_op = m["t"]
        elif event == "answer":
            self.requests.setdefault(m["uid"], {}).update(answered=m["t"], outcome=m["outcome"], fields=m["fields"])
        elif event == "serve":
            node = peer["incarnation"]["node"]
            peer["incarnation"]["served"].append(m["t"])
            reply = {"uid": m["uid"], "outcome": "ok", "fields": {}}
            if m["f"] == "prepare" and not self.is_read_only(m, peer["incarnation"]):
                self.model, self.redelivery = m["model"], m.get("redelivery_ms", 0) * MS
            elif m["f"].startswith("eventual-"):
                self.first_op, fields = self.first_op or now(), self.backups.serve(m, now())
                return self.send(sock, dict(reply, fields=fields, drop=not fields))
            elif m["f"] in ("action", "probe"):
                return self.change_members(m, sock, reply)
            elif self.is_read_only(m, peer["incarnation"]):
                reply.update(outcome="failed", fields={"error": "read-only after a disk error"})
            elif self.outage_left(m, node) and not self.how["outage"].get("hangs"):
                reply.update(outcome="failed", fields={"error": "recovering"})
            elif m["f"] in self.how.get("refuses", ()) or self.is_stuck(m, node) or self.chance("fails"):
                reply.update(outcome="failed", fields={"error": "refused"})
            elif m["f"] == "write" and "lands_late" in self.how and self.chance("lands_late"):
                self.pending.append((now() + self.how["late_s"] * S, m, node))
                return self.send(sock, dict(reply, drop=True))
            else:
                self.requests.setdefault(m["uid"], {}).setdefault("applied", []).append((now(), node))
                reply["fields"] = self.apply(m, node, reply)
                if self.how.get("revisions") and self.model == "register":
                    self.revision += 1
                    reply["fields"]["store_revision"] = self.revision
            if self.how.get("wedges") and self.restarted and m["f"] in OPS and not self.has_wedged:
                self.has_wedged = reply["wedge"] = True
                self.send(sock, reply)
                return
            planted = self.plants and self.plants[-1]["uid"] == m["uid"]
            if delay := self.delay(m, node, planted) if reply["outcome"] == "ok" else 0:
                return heapq.heappush(self.delayed, (now() + delay, m["uid"], sock, reply))
            is_hot_write = m["f"] == "write" and m["key"] == "k0"
            if m["f"] in OPS and self.restarted and "overloaded" in self.how:  # From a restart on, whatever the key.
                reply["drop"] = self.chance("overloaded")
            elif m["f"] in OPS and self.restarted and "capacity" in self.how:  # More a second, and it answers none.
                self.arrivals = [t for t in self.arrivals if t > now() - S] + [now()]
                reply["drop"] = len(self.arrivals) > self.how["capacity"]
            elif m["f"] in OPS and not planted and self.phase == "running":
                if self.chance("drops") or is_hot_write and self.chance("drops_hot"):
                    reply["drop"] = True
                elif "takes_ms" in self.how and self.random.random() < 0.95:  # The quick ones align the two timelines.
                    return heapq.heappush(self.delayed, (now() + self.how["takes_ms"] * MS, m["uid"], sock, reply))
                elif self.chance("slow"):
                    at = now() + int(self.random.expovariate(1 / (30 * MS)))
                    return heapq.heappush(self.delayed, (at, m["uid"], sock, reply))
            self.send(sock, reply)
            if planted and self.on_plant:
                self.on_plant()

    def found(self, start: dict) -> None:
        """A node that founds a cluster for the second time begins a fresh one, which has no data."""
        if start["node"] in self.founders and self.first_op:
            prefix = f"s{len(self.segments)}/"  # As results and exports name an earlier segment's keys.
            for each in [*self.requests.values(), *self.plants]:
                if each.get("key") and "/" not in each["key"]:
                    each["key"] = prefix + each["key"]
            self.segments.append(start["t"])
            self.abandoned |= {prefix + key: queue for key, queue in self.queues.items()}
            for data in (self.founders, self.registers, self.lists, self.queues, self.writes, self.pending):
                data.clear()
            self.backups.values.clear()
        self.founders.add(start["node"])

    def answer_check(self, sock: socket.socket) -> None:
        """A store that `diverges` fails its check until the next restart. A correct one `settles` after each restart."""
        if is_new := self.wants("diverges"):
            self.plant({"uid": None})
        started = self.incarnations[-1]["t"]
        has_diverged = any(plant["bug"] == "diverges" and plant["t"] > started for plant in self.plants)
        self.checks.append(dict(t=now(), code=int(has_diverged or now() < started + self.how.get("settles", 0) * S)))
        self.send(sock, self.checks[-1])
        if is_new and self.on_plant:
            self.on_plant()

    def outage_left(self, m: dict, node: str) -> int:
        """For how many more nanoseconds this request can't be served.

        An `outage` follows every restart of a node, or only `once`, and the next restart then ends it.
        """
        outage, since = self.how.get("outage"), now() - self.incarnations[-1]["t"]
        if not outage or not self.restarted or m["f"] not in OPS:
            return 0
        if outage.get("once") and self.incarnations[-1]["t"] > self.restarted + 300 * MS:
            return 0
        is_write = m["f"] not in ("read", "read-list")
        in_shard = int(m["key"][1:]) % 4 == 1
        scopes = dict(all=True, writes=is_write, reads=not is_write, node=node == "n2", shard=in_shard and is_write)
        left = max(0, int(outage["seconds"] * S) - since) * scopes[outage["of"]]
        if left and since > 600 * MS and self.how.get("bug") == "outage-stops" and not self.plants:
            self.plants.append(dict(bug="outage-stops", uid=None, key=None, t=now()))
        return left

    def delay(self, m: dict, node: str, is_planted: bool) -> int:
        """How long the reply is held: through an outage, or until 0.5 s after the request's timeout."""
        is_overdue = is_planted and self.how.get("plants_late") or self.phase == "running" and self.chance("overdue")
        return self.outage_left(m, node) or m["f"] in OPS and is_overdue and (m["timeout_ms"] + 500) * MS

    def is_read_only(self, m, incarnation):
        """After a disk error, until a restart: the whole node, or else only one of its `shards`."""
        if "shards" not in self.how:
            return incarnation.get("read-only") and m["f"] not in ("read", "read-list")
        return (
            m["f"] in ("write", "cas")
            and int(m["key"][1:]) % self.how["shards"] == self.how["shards"] - 1
            and any(each.get("read-only") and not each["ended"] for each in self.incarnations[-12:])
        )

    def change_members(self, m, sock, reply):
        """A change takes 0.5 s. Like etcd, a member exits when it learns that it was removed."""
        node, removes = "n" + m["node"].split(":")[0].split(".")[-1], m["name"] == "remove-member"
        if m["f"] == "probe":
            return self.send(
                sock,
                reply if (node in self.removed) == removes else dict(reply, outcome="failed", fields={"error": "no"}),
            )
        if removes and node not in self.removed:
            heapq.heappush(self.delayed, (now() + 50 * MS, "", self.links[node], {"uid": None, "crash": True}))
            self.on_plant and self.on_plant()
        self.removed = self.removed | {node} if removes else self.removed - {node}
        heapq.heappush(self.delayed, (now() + 500 * MS, m["uid"], sock, reply))

    def chance(self, behaviour):
        return self.random.random() < self.how.get(behaviour, 0)

    def any_partition(self):
        return self.random.randrange(self.how.get("partitions", 1))

    def wants(self, bug):
        is_due = "outage" not in self.how or self.restarted and now() > self.incarnations[-1]["t"] + 300 * MS
        return self.armed and is_due and self.how.get("bug") == bug

    def plant(self, m, **more):
        self.armed = False
        self.plants.append(dict(bug=self.how["bug"], uid=m["uid"], key=m.get("key"), t=now(), **more))

    def is_second_anomaly_due(self, key):
        """Also after one whose reply died with its node, since no client saw that."""
        is_unseen = all(self.requests.get(each["uid"], {}).get("outcome") == "unknown" for each in self.plants[1:])
        first = self.how.get("then_corrupt") and is_unseen and self.plants and self.plants[0]
        return first and first["key"] == key and now() > first["t"] + 500 * MS

    def is_stuck(self, m, node):
        bug = self.armed and self.how.get("bug")
        is_write = m["f"] not in ("read", "read-list")
        if bug == "briefly-stops":  # For 7 s from a restart. It counts as planted once the nemesis is waiting.
            since = now() - (self.restarted or 0)
            if 600 * MS < since < 7 * S and not self.plants:
                self.plants.append(dict(bug=bug, uid=None, key=None, t=now()))
            return since < 7 * S
        if bug == "final-read-stops" and self.phase == "final reads" and not is_write:
            self.unreadable = self.unreadable or m["key"]
        stuck = (
            bug == "stops"
            or bug == "final-read-stops"
            and m["key"] == self.unreadable
            or bug == "node-stops"
            and node == "n2"
            or bug == "shard-stops"
            and is_write
            and int(m["key"][1:]) % 4 == 1
        )
        if stuck and not self.plants:
            self.plants.append(dict(bug=bug, uid=None, key=None, t=now()))
        return stuck

    def apply(self, m, node, reply):
        f, key = m["f"], m["key"]
        if self.wants("helper-crash"):
            self.plant(m, node=node)
            reply["segfault"] = True
        if self.wants("crash"):
            self.before_crash(node)
            self.plant(m, node=node)
            reply["crash"] = self.how.get("dies_by", True)
        if f == "read":
            value = self.registers.get(key)
            if self.phase == "final reads":
                self.seen_at[node].add(key)
                if self.wants("last-crash") and node == "n2" and self.seen_at[node] >= self.registers.keys():
                    self.plant(m, node=node)
                    reply["crash"] = True
            self.registers.setdefault(key, None)
            if self.wants("corrupt") and value:
                value = value[:-3] + "<b>"
                self.plant(m, value=value)
            elif self.is_second_anomaly_due(key) and value:
                value = value[:-3] + "<b>"
                self.plant(m, value=value)
            elif self.wants("undecodable") and value:
                value = value[:-2] + "<\udcff"
                self.plant(m, value=value)
            elif self.wants("stale") or self.wants("lost"):
                # A value that another acknowledged write replaced, with a clear gap on either side.
                acked = [r for r in (self.requests[uid] for uid in self.writes[key][-400:]) if r.get("outcome") == "ok"]
                newer = [r for r in acked if r["answered"] < now() - self.how.get("age_s", 0.25) * S]
                older = [r for r in acked if newer and r["answered"] < newer[-1]["t"] - 250 * MS]
                if older:
                    value = older[-1]["value"]
                    if self.wants("lost"):
                        self.registers[key] = value
                    self.plant(m, value=value)
            return {"value": value}
        if f in ("write", "delete"):
            self.registers[key] = m.get("value")
            if f == "write":
                self.writes[key].append(m["uid"])
            return {}
        if f == "cas":
            found = self.registers.setdefault(key, None)
            if found != m["expect"]:
                return {"swapped": False, "found": found}
            self.registers[key] = m["value"]
            return {"swapped": True}
        if f == "read-list":
            if self.wants("huge"):  # The adapter fills each value up with zero bytes, which would not fit this socket.
                self.plant(m, value=["<"] * 12)
                return {"values": ["<"] * 12, "length": 900_000}
            return {"values": list(self.lists[key])}
        if f in ("append", "enqueue"):
            # Of 4 shared queues and 2,000 more, k0 is the busiest, and every fourth from k1004 replaces it in turn.
            if self.wants("lost") or self.wants("lost-shared") and int(key[1:]) in (0, *range(1004, 2004, 4)):
                self.plant(m, value=m["value"])
            elif f == "append":
                self.lists[key].append(m["value"])
            else:
                may_be_late = (
                    self.phase == "running" and now() - (self.first_op or now()) < self.how.get("late_for_s", 1000) * S
                )
                late = self.how.get("late_s", 0) * S * (self.chance("late") and may_be_late)
                self.queues[key].append(
                    {"value": m["value"], "due": now() + late, "part": self.any_partition(), "node": node}
                )
            return {}
        queue = self.queues[key]
        if f == "ack":
            queue[:] = [each for each in queue if each["value"] != m["receipt"]]
            return {}
        if self.model == "fifo-queue":
            return {"value": queue.pop(0)["value"] if queue else None}
        part = self.any_partition()  # Like a short poll of SQS, a dequeue may look at only some of the messages.
        down = self.wants("node-stops") and "n2"  # A node that is down keeps the messages that it took.
        time_here = now() + (m["wall"] - time.time_ns()) * self.how.get("by_wall_clock", 0)
        message = next(
            (each for each in queue if each["due"] <= time_here and each["part"] == part and each["node"] != down), None
        )
        if not message:
            return {"value": None}
        message["due"] = time_here + int(self.redelivery * 0.9)
        return {"value": message["value"], "receipt": message["value"]}
