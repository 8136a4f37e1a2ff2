"""A correct store for the models transaction, log, watch, lock and weak-reads. A case plants its bug in a subclass."""

import collections

from lab import Store, now, ok

UNKNOWN = {"outcome": "unknown", "error": "timed out"}
FAILED = {"outcome": "failed", "error": "refused"}


class Groups(Store):
    def __init__(self, run):
        super().__init__(run)
        self.logs, self.offsets, self.members = collections.defaultdict(list), collections.defaultdict(dict), {}
        self.revision, self.compacted, self.watches = 1, 0, {}
        self.events, self.names, self.locks = collections.defaultdict(list), collections.defaultdict(dict), {}

    def restarts(self, node=None):
        return sum(not life["founding"] and node in (None, life["node"]) for life in self.run.lives)

    def serve(self, m, node):
        self.node, self.session, self.settings = node, (m["uid"].split(".")[0], m.get("session")), m.get("settings")
        return ok(reply=getattr(self, m["f"].replace("-", "_"))(m["key"], m.get("args") or {}))

    def transaction_txn(self, group, a):
        def attempt(writes):
            copy, results = {}, []

            def get(key):
                return copy.get(key, self.lists[group, key])

            for ((kind, it),) in map(dict.items, a["steps"]):
                if kind == "range":
                    results.append({"entries": [[key, get(key)] for key in range(it["from"], it["to"]) if get(key)]})
                elif kind == "read" or not writes:
                    results.append({"list": get(it["key"])})
                elif kind == "cas" and get(it["key"]) != [it.get("expect")] * (it.get("expect") is not None):
                    return dict(attempt(False), refused=True)
                else:
                    copy[it["key"]] = get(it["key"]) * (kind == "append") + [it["value"]]
                    results.append("written")
            self.lists.update({(group, key): value for key, value in copy.items()})
            return {"results": results}

        return attempt(True)

    def log_open(self, topic, a):
        return {"opened": {"replicas": [list(range(self.run.plan["nodes"]))] * a["partitions"]}}

    def log_send(self, topic, a):
        transaction, offsets = a.get("transaction") or {}, []
        for partition, value in a["messages"]:
            offsets.append(len(self.logs[topic, partition]))
            self.logs[topic, partition].append(None if transaction.get("abort") else value)
        if transaction.get("commit") and not transaction.get("abort"):
            self.log_commit(topic, transaction["commit"])
        return {"sent": {"offsets": offsets}}

    def fetch(self, topic, partition, first):
        return [[at, value] for at, value in enumerate(self.logs[topic, partition][first:], first) if value][:64]

    def log_poll(self, topic, a):
        return {"polled": {"messages": self.fetch(topic, a["partition"], a["from"])}}

    def log_consume(self, topic, a):
        member, assigned, batches = (self.session, topic, a["group"]), [], []
        if member not in self.members:
            assigned = list(range(self.settings["partitions"]))
            self.members[member] = {each: self.offsets[topic, a["group"]].get(each, 0) for each in assigned}
        for partition, first in self.members[member].items():
            if messages := self.fetch(topic, partition, first):
                self.members[member][partition] = messages[-1][0] + 1
                batches.append({"partition": partition, "messages": messages})
        return {"consumed": {"assigned": assigned, "batches": batches}}

    def log_commit(self, topic, a):
        self.offsets[topic, a["group"]].update(a["offsets"])
        return "done"

    def log_committed(self, topic, a):
        return {"committed": {"offsets": [list(it) for it in self.offsets[topic, a["group"]].items()]}}

    def watch_update(self, group, a):
        self.revision += 1
        for key, value in [(key, a["value"]) for key in a.get("puts", [])] + [
            (key, None) for key in a.get("deletes", [])
        ]:
            self.events[group].append({"revision": self.revision, "key": key, "value": value})
            self.names[group][key] = value
        return {"revision": self.revision}

    def watch_watch(self, group, a):
        self.watches[self.session] = a.get("from") or self.revision + 1
        return {"revision": self.revision}

    def watch_poll(self, group, a):
        first = self.watches[self.session]
        if first < self.compacted:
            return {"batch": {"compacted": self.compacted}}
        events = [
            it for it in self.events[group] if it["revision"] >= first and a["keys"][0] <= it["key"] < a["keys"][1]
        ]
        self.watches[self.session] = max(first, self.revision + 1)
        has_notice = a.get("ask_progress") and not events and self.revision >= first - 1
        return {"batch": {"progress": self.revision} if has_notice else {"events": events}}

    def watch_compact(self, group, a):
        self.compacted = max(self.compacted, a["revision"])
        return "done"

    def watch_read(self, group, a):
        return {
            "entries": [
                [key, value]
                for key, value in sorted(self.names[group].items())
                if value and a["keys"][0] <= key < a["keys"][1]
            ]
        }

    def lock(self, key):
        return self.locks.setdefault(key, {"token": 0, "until": 0, "resource": None})

    def lock_acquire(self, key, a):
        lock = self.lock(key)
        if now() < lock["until"]:
            return "busy"
        lock.update(token=lock["token"] + 1, until=now() + 2e9)
        return {"granted": {"token": lock["token"]}}

    def if_held(self, key, a, **change):
        lock = self.lock(key)
        if lock["token"] != a["token"] or now() >= lock["until"]:
            return "not-held"
        lock.update(change)
        return "done"

    def lock_renew(self, key, a):
        return self.if_held(key, a, until=now() + 2e9)

    def lock_release(self, key, a):
        return self.if_held(key, a, until=0)

    def lock_write(self, key, a):
        return self.if_held(key, a, resource=a["token"])

    def lock_read(self, key, a):
        return {"resource": self.lock(key)["resource"]}

    def weak_reads_read(self, key, a):
        return {"value": self.values.get(key)}

    def weak_reads_cas(self, key, a):
        if self.values.get(key) != a.get("expect"):
            return {"found": self.values.get(key)}
        self.values[key] = a["value"]
        return "written"

    def weak_reads_read_list(self, key, a):
        return {"list": list(self.lists[key])}

    def weak_reads_append(self, key, a):
        self.lists[key].append(a["value"])
        return "written"


def kill(node, second):
    return f'[[faults.scripts]]\nname = "kill"\nstart = "{second}s"\nsteps = [{{ at = "0s", until = "500ms", fault.kill = "{node}" }}]\n'
