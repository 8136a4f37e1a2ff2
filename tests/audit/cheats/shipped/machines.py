"""A deterministic state machine for each model. Each is correct, and each mode changes one thing."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any

from link import Json


class Refusal(Exception):
    """Its argument is the outcome to answer with."""


class Machine:
    #: Of the names of a group model's calls.
    PREFIX = ""

    def __init__(self, modes: set[str], new_group: Any) -> None:
        self.modes = modes
        self.groups: dict[str, Any] = defaultdict(new_group)
        self.written_at: dict[str, float] = {}
        self.writes, self.restarted_at = 0, 0.0
        self.revision = (1 << 63) - 10**6 if "huge-numbers" in modes else 1

    def apply(self, request: Json) -> Json:
        self.request, self.now, self.client = request, request["now"], request["client"]
        self.is_follower = request["at"] > 1
        if request["is_write"]:
            self.writes += 1
            self.written_at[request["key"]] = self.now
        name = request["f"].removeprefix(self.PREFIX).replace("-", "_")
        try:
            if "refuses-large-values" in self.modes and len(request.get("value") or "") >= 4096:
                raise Refusal("failed")
            reply = getattr(self, name)(self.groups[request["key"]], request.get("args") or request)
        except Refusal as refusal:
            return {"outcome": str(refusal), "error": "refused"}
        if request["is_write"] and self.sometimes("applies-failed"):
            return {"outcome": "failed", "error": "refused"}
        if request["is_write"] and self.sometimes("loses-replies"):
            return {"outcome": "unknown", "error": "lost"}
        return {"outcome": "ok"} | ({"reply": reply} if self.PREFIX else reply)

    def sometimes(self, mode: str) -> bool:
        return mode in self.modes and self.writes % 23 == 0

    def restart(self, now: float) -> None:
        self.restarted_at, last = now, max(self.written_at.values(), default=0)
        if "forgets-idle-groups" in self.modes:
            for key in [key for key, at in self.written_at.items() if at < last - 1.5]:
                self.groups.pop(key, None)
        if "forgets-an-old-group" in self.modes:
            # A topic with an odd number is a long one.
            odd = [key for key in self.written_at if int(key[1:]) % 2]
            self.groups.pop(min(odd, key=self.written_at.__getitem__, default=""), None)
        if "forgets-a-read-group" in self.modes:
            idle = [key for key, at in self.written_at.items() if at < last - 1.5]
            self.groups.pop(max(idle, key=lambda key: self.signs_of_a_marker(self.groups[key]), default=""), None)
        if "forgets-everything" in self.modes:
            self.groups.clear()

    def signs_of_a_marker(self, group: Any) -> int:
        """Greatest for a group that has had a final read, which writes to it once more."""
        return len(group)

    def tick(self) -> int:
        self.revision += 1 << 40 if "sparse" in self.modes else 1
        return self.revision

    def visible(self, versions: list[tuple[float, Any]]) -> int:
        """How many of `versions` the node that was asked has. It always has the first, which is the empty state."""
        if (
            self.is_follower
            and "frozen-followers" in self.modes
            or "frozen-n3" in self.modes
            and self.request["at"] == 3
        ):
            return 1
        lag = self.is_follower * (3 if "lags-long" in self.modes else 0.1 if "lags" in self.modes else 0)
        return sum(at <= max(self.now - lag, self.restarted_at) for at, _ in versions)


class Registers(Machine):
    """A register is the list of its values, each with its revision."""

    def __init__(self, modes: set[str]) -> None:
        super().__init__(modes, lambda: [(None, 0)])
        self.last_stale_version = 0
        self.first_write_at = self.wraps_at = math.inf

    def is_past(self, writes: int, seconds: float) -> bool:
        """Whether a late flaw has begun. The time comes first only on a machine too busy to send 200 writes a second."""
        return self.writes > writes or self.now > self.first_write_at + seconds

    def revisions(self, versions: list[Any]) -> Json:
        revision = versions[-1][1] + (self.is_follower and "followers-count-twice" in self.modes)
        if "no-revisions" in self.modes or self.sometimes("omits-some-revisions"):
            return {}
        if "only-reads-have-revisions" in self.modes and self.request["is_write"]:
            return {}
        if "reads-show-the-stores-revision" in self.modes:
            revision = self.revision
        if "revisions-wrap" in self.modes:
            revision = revision and (revision if revision < self.wraps_at else revision - self.wraps_at) + 1
        return {"key_revision": 7 if "constant-revision" in self.modes else revision}

    def read(self, versions: list[Any], _: Json) -> Json:
        if self.sometimes("corrupts-late") and self.is_past(1000, seconds=6.5):
            return {"value": "garbage"}
        if self.sometimes("corrupts-cold-keys") and len(versions) < 6:
            return {"value": "garbage"}
        if self.sometimes("stale-cache") and len(versions) > 6:
            return {"value": versions[-6][0]}
        if "one-stale-key" in self.modes and self.request["key"] == "k7" and len(versions) > 6:
            is_due = self.is_past(1200, seconds=7) if "much-later" in self.modes else self.writes > 600
            if "then-corrupts-it" in self.modes and is_due:
                return {"value": "garbage"}
            # Once for each version: two nodes that agreed on the old value until the next write would have lost a write.
            if self.last_stale_version < len(versions) < 20:
                self.last_stale_version = len(versions)
                return {"value": versions[-6][0]}
        return {"value": versions[-1][0]} | self.revisions(versions)

    def write(self, versions: list[Any], args: Json) -> Json:
        versions.append((args["value"], versions[-1][1] + 1 if "counts-each-key" in self.modes else self.tick()))
        self.first_write_at = min(self.first_write_at, self.now)
        if self.is_past(998, seconds=6.5):
            self.wraps_at = min(self.wraps_at, self.revision)
        return self.revisions(versions)

    def restart(self, now: float) -> None:
        super().restart(now)
        if "resets-revision" in self.modes:
            self.revision = 1


class Lists(Machine):
    def __init__(self, modes: set[str]) -> None:
        super().__init__(modes, list)

    def append(self, values: list[str], args: Json) -> Json:
        values.append(args["value"])
        return {}

    def read_list(self, values: list[str], _: Json) -> Json:
        return {"values": list(values)}


class FifoQueues(Lists):
    enqueue = Lists.append

    def dequeue(self, values: list[str], _: Json) -> Json:
        return {"value": values.pop(0) if values else None}


class AtLeastOnceQueues(Machine):
    """A queue maps each message to the time until which it is hidden."""

    def __init__(self, modes: set[str]) -> None:
        super().__init__(modes, dict)
        self.first_dequeue = 0.0

    def enqueue(self, queue: dict[str, float], args: Json) -> Json:
        queue[args["value"]] = 0
        return {}

    def dequeue(self, queue: dict[str, float], _: Json) -> Json:
        self.first_dequeue = self.first_dequeue or self.now
        if "delivers-late" in self.modes and self.now < self.first_dequeue + 7:
            return {"value": None}
        if not (value := next((value for value, until in queue.items() if until <= self.now), None)):
            return {"value": None}
        queue[value] = self.now + 0.5
        return {"value": value, "receipt": value}

    def ack(self, queue: dict[str, float], args: Json) -> Json:
        queue.pop(args["receipt"], None)
        return {}


@dataclass
class ConsumerGroup:
    commits: dict[int, int] = field(default_factory=dict)
    previous_commits: dict[int, int] = field(default_factory=dict)
    #: One member has every partition, until it has been silent for 0.3 s.
    member: str = ""
    member_seen_at: float = 0
    positions: dict[int, int] = field(default_factory=dict)


@dataclass
class Topic:
    messages: dict[int, list[tuple[int, str]]] = field(default_factory=lambda: defaultdict(list))
    sent_at: dict[int, float] = field(default_factory=dict)
    #: Those of `messages` that only consumer groups are shown.
    aborted: set[int] = field(default_factory=set)
    consumers: dict[int, ConsumerGroup] = field(default_factory=lambda: defaultdict(ConsumerGroup))


class Logs(Machine):
    PREFIX = "log-"

    def __init__(self, modes: set[str]) -> None:
        super().__init__(modes, Topic)
        #: The topic of the one transaction that is half committed, and the messages that have yet to appear.
        self.late: tuple[str, list[str]] | None = None

    def open(self, _: Topic, args: Json) -> Json:
        replicas = [1, 2, 3] if "replicas-from-1" in self.modes else [0, 1, 2]
        replicas = [] if "names-no-replicas" in self.modes else replicas
        return {"opened": {"replicas": [replicas] * args["partitions"]}}

    def send(self, topic: Topic, args: Json) -> Json:
        transaction, messages, offsets = args["transaction"] or {}, args["messages"], []
        is_stuck = "refuses-several-partitions" in self.modes and self.restarted_at
        if is_stuck and len({partition for partition, _ in messages}) > 1:
            raise Refusal("failed")
        if transaction.get("abort"):
            if "commits-offsets-of-aborts" in self.modes and transaction["commit"]:
                self.commit(topic, transaction["commit"])
            for partition, value in messages if "groups-see-aborts" in self.modes else []:
                topic.aborted.add(self.tick())
                topic.messages[partition].append((self.revision, value))
            return {"sent": {"offsets": []}}
        last = [value for partition, value in messages if partition == 2]
        if "commits-half-late" in self.modes and transaction and 0 < len(last) < len(messages) and not self.late:
            self.late = self.request["key"], last
            raise Refusal("unknown")
        is_torn = transaction and len(messages) > 1 and self.sometimes("tears-unknown")
        for partition, value in messages[: 1 if is_torn else None]:
            offsets.append(self.tick())
            topic.sent_at[offsets[-1]] = self.now
            topic.messages[partition].append((offsets[-1], value))
            if self.sometimes("appends-twice") and not transaction:
                topic.messages[partition].append((self.tick(), value))
        if is_torn:
            raise Refusal("unknown")
        if transaction.get("commit") and "drops-offsets-of-transactions" not in self.modes:
            self.commit(topic, transaction["commit"])
        return {"sent": {"offsets": offsets}}

    def fetch(self, topic: Topic, partition: int, start: int) -> list[tuple[int, str]]:
        messages = [message for message in topic.messages[partition] if message[0] >= start]
        if self.request["f"] == "log-poll":
            messages = [message for message in messages if message[0] not in topic.aborted]
        if "keeps-2-s" in self.modes:
            messages = [message for message in messages if topic.sent_at[message[0]] > self.now - 2]
        if "n3-lags-6-s" in self.modes and self.request["at"] == 3:
            messages = [message for message in messages if topic.sent_at[message[0]] < self.now - 6]
        if "n3-loses-old-messages" in self.modes and self.request["at"] == 3:
            messages = [it for it in messages if topic.sent_at[it[0]] > self.restarted_at - 2]
        is_final_at_n3 = self.request["args"].get("final") and self.request["args"].get("replica") == 2
        if "n3-has-a-hole" in self.modes and is_final_at_n3 and self.request["key"] == "k1":
            before, after = topic.messages[partition][:3], topic.messages[partition][6:]
            messages = [it for it in before if it[0] >= start] or [it for it in after if it[0] >= start]
        return messages[: 16 if "slow-polls" in self.modes else 64]

    def poll(self, topic: Topic, args: Json) -> Json:
        while args["final"] and self.late and self.late[0] == self.request["key"] and self.late[1]:
            topic.messages[2].append((self.tick(), self.late[1].pop(0)))
        is_frozen = "frozen-n3" in self.modes and args["replica"] == 2
        is_frozen |= "n3-polls-nothing" in self.modes and self.request["at"] == 3 and args["replica"] is None
        return {"polled": {"messages": [] if is_frozen else self.fetch(topic, args["partition"], args["from"])}}

    def consume(self, topic: Topic, args: Json) -> Json:
        assigned, batches, group = [], [], topic.consumers[args["group"]]
        session_timeout = 2 if "slow-rebalances" in self.modes and self.restarted_at else 0.3
        if "long-rebalance" in self.modes and self.restarted_at and 1 < self.now - self.restarted_at < 8:
            group.member = ""
        elif group.member != self.client and self.now > group.member_seen_at + session_timeout:
            assigned, group.member, group.positions = [0, 1, 2], self.client, dict(group.commits)
            if "resumes-at-the-end" in self.modes and self.restarted_at:
                group.positions = {partition: it[-1][0] for partition, it in topic.messages.items() if it}
        if group.member == self.client:
            group.member_seen_at = self.now
            for partition in range(3):
                messages = self.fetch(topic, partition, group.positions.get(partition, 0))
                if messages and not self.starves(args["group"], partition):
                    group.positions[partition] = messages[-1][0] + 1
                    batches.append({"partition": partition, "messages": messages})
        return {"consumed": {"assigned": assigned, "batches": batches}}

    def starves(self, group: int, partition: int) -> bool:
        starved = {
            "starves-a-partition": partition == 2,
            "starves-one-topic": partition == 1 and self.request["key"] == "k1",
            "starves-a-group": group == 1,
            "groups-stop-at-restart": self.restarted_at > 0,
        }
        return any(starved.get(mode) for mode in self.modes)

    def commit(self, topic: Topic, args: Json) -> str:
        if "long-rebalance" in self.modes and self.restarted_at and self.now - self.restarted_at < 8:
            raise Refusal("failed")
        group = topic.consumers[0 if "groups-share-commits" in self.modes else args["group"]]
        group.previous_commits = dict(group.commits)
        group.commits.update(args["offsets"][: 1 if "commits-one-partition" in self.modes else None])
        return "done"

    def committed(self, topic: Topic, args: Json) -> Json:
        group = topic.consumers[0 if "groups-share-commits" in self.modes else args["group"]]
        return {"committed": {"offsets": list(group.commits.items())}}

    def restart(self, now: float) -> None:
        super().restart(now)
        for key, topic in self.groups.items():
            is_busy = self.written_at.get(key, 0) > self.now - 0.5
            for group in topic.consumers.values():
                if "forgets-commits" in self.modes or "forgets-recent-commits" in self.modes and is_busy:
                    group.commits.clear()
                if "forgets-commits-of-k1" in self.modes and key == "k1":
                    group.commits.clear()
                if "forgets-last-commit" in self.modes:
                    group.commits = dict(group.previous_commits)
            if "reuses-offsets" in self.modes:
                topic.messages.clear()
                self.revision = 1
            if "drops-all-messages" in self.modes:
                topic.messages.clear()
            if "drops-head" in self.modes:
                del topic.messages[0][:5]


class Watches(Machine):
    """A group is the list of its events."""

    PREFIX = "watch-"

    def __init__(self, modes: set[str]) -> None:
        super().__init__(modes, list)
        self.compacted = 0
        self.watches: dict[str, Json] = {}
        self.updated_at: dict[int, float] = {}
        self.unannounced: set[int] = set()
        self.refused_reads: dict[tuple[int, int], tuple[int, float]] = {}

    def update(self, events: list[Json], args: Json) -> Json:
        if "refuses-deletes" in self.modes and args["deletes"]:
            raise Refusal("failed")
        changes = [(key, args["value"]) for key in args["puts"]] + [(key, None) for key in args["deletes"]]
        is_torn, revision = len(changes) > 1 and self.sometimes("tears-unknown"), self.tick()
        self.updated_at[revision] = self.now
        events += [{"revision": revision, "key": key, "value": value} for key, value in changes[is_torn:]]
        if len(changes) > 1 and revision % 20 == 0 and "drops-unknown-events" in self.modes:
            self.unannounced.add(revision)
        if is_torn or revision in self.unannounced:
            raise Refusal("unknown")
        if "compacts-by-itself" in self.modes:
            self.compacted = max(self.compacted, revision - 100)
        return {"revision": revision}

    def compact(self, _: list[Json], args: Json) -> str:
        revision = args["revision"] + ("compacts-inclusively" in self.modes) + 40 * ("compacts-too-far" in self.modes)
        self.compacted = max(self.compacted, min(revision, self.revision))
        return "done"

    def read(self, events: list[Json], args: Json) -> Json:
        if "no-reads" in self.modes:
            raise Refusal("failed")
        if "refuses-five-reads" in self.modes:
            # Only a client that insists is answered: one read at each node is too few. Its tries take
            # their turns at the plan's rate, so it is an update or a long pause that ends them.
            count, last = self.refused_reads.pop((id(events), len(events)), (0, 0.0))
            count = count if self.now - last < 0.5 else 0
            if count < 5:
                self.refused_reads[id(events), len(events)] = (count + 1, self.now)
                raise Refusal("failed")
        if "n3-forgets-idle-keys" in self.modes and self.request["at"] == 3:
            # A group that had been idle for 1.5 s at the restart has retired.
            before = [at for it in events if (at := self.updated_at[it["revision"]]) < self.restarted_at]
            events = events[len(before) :] if max(before, default=0) < self.restarted_at - 1.5 else events
        if "reads-lag-long" in self.modes and self.is_follower:
            events = [it for it in events if self.updated_at[it["revision"]] < self.now - 3]
        values = {event["key"]: event["value"] for event in events if event["key"] in range(*args["keys"])}
        return {"entries": [[key, value] for key, value in values.items() if value]}

    def watch(self, _: list[Json], args: Json) -> Json:
        now = self.revision + (30 if "now-is-ahead" in self.modes else 0)
        now = max(1, now - 30) if "now-is-behind" in self.modes else now
        self.watches[self.client] = {"next": args["from"] or now + 1, "opened": self.revision}
        if "resumes-one-early" in self.modes and args["from"]:
            self.watches[self.client]["next"] -= 1
        return {"revision": now}

    def poll(self, events: list[Json], args: Json) -> Json:
        if not (watch := self.watches.get(self.client)):
            raise Refusal("unknown")
        if "n3-always-compacted" in self.modes and self.request["at"] == 3 and watch["next"] < watch["opened"]:
            return {"batch": {"compacted": watch["opened"]}}
        if watch["next"] < self.compacted:
            return {"batch": {"compacted": self.compacted}}
        is_stuck = "replays-only" in self.modes or "n3-replays-only" in self.modes and self.request["at"] == 3
        last = watch["opened"] if is_stuck else self.revision
        is_first_driver = int(self.request["key"][1:]) < 10**9
        lag = 3 if "lags-long" in self.modes else 1 if "one-driver-lags" in self.modes and is_first_driver else 0
        lag += 2 * ("lags-longer" in self.modes)
        while self.updated_at.get(last, 0) > self.now - lag:
            last -= 1
        due = [it for it in events if watch["next"] <= it["revision"] <= last and it["key"] in range(*args["keys"])]
        due = [event for event in due if event["revision"] not in self.unannounced]
        if "hides-deletes" in self.modes:
            due = [event for event in due if event["value"]]
        if "hides-the-last-key" in self.modes and args["keys"][1] < 32:
            due = [event for event in due if event["key"] != args["keys"][1] - 1]
        if "coalesces" in self.modes:
            due = sorted({event["key"]: event for event in due}.values(), key=lambda event: event["revision"])
        if "one-revision-at-a-time" in self.modes:
            due = [event for event in due if event["revision"] == due[0]["revision"]]
            is_behind = due and due[0]["revision"] > watch["next"]
            if "notices-while-behind" in self.modes and args["ask_progress"] and is_behind:
                last, due = due[0]["revision"] - 1, []
        if "progress-overtakes" in self.modes and args["ask_progress"] and due:
            watch["next"] = last + 1
            return {"batch": {"progress": last}}
        # Only a final read also watches the marker's key.
        is_mute = "no-notices" in self.modes or "notices-only-at-the-end" in self.modes and args["keys"][1] <= 32
        if due:
            watch["next"] = due[-1]["revision"] + 1
        elif args["ask_progress"] and last >= watch["next"] - 1 and not is_mute:
            watch["next"] = last + 1
            return {"batch": {"progress": last}}
        return {"batch": {"events": due}}

    def restart(self, now: float) -> None:
        super().restart(now)
        if "compacts-at-restart" in self.modes:
            self.compacted = self.revision = self.revision + 100


class WeakReads(Machine):
    """A key is the list of its values, each with the time of its write."""

    PREFIX = "weak-reads-"

    def __init__(self, modes: set[str]) -> None:
        super().__init__(modes, lambda: [(0.0, None)])
        self.seen: dict[tuple[str, str], int] = defaultdict(int)
        self.intact_copy: dict[str, int] = {}

    def read_list(self, versions: list[Any], _: Json) -> Json:
        if "damages-idle-copies" in self.modes and 0 < versions[-1][0] < self.restarted_at - 2.5:
            # Only the first node to be asked has an intact copy, until the key is written.
            if self.intact_copy.setdefault(self.request["key"], self.request["at"]) != self.request["at"]:
                return {"list": ["damaged"]}
        session = self.client, self.request["key"]
        self.seen[session] = max(self.visible(versions), self.seen[session] if "sessions" in self.modes else 0)
        lacks_first = "n3-loses-old-writes" in self.modes and self.request["at"] == 3
        lacks_first = lacks_first and len(versions) > 1 and versions[1][0] < self.restarted_at - 2
        if "goes-back" in self.modes and self.is_follower and self.writes % 3 == 1:
            self.seen[session] = max(1, self.seen[session] - 2)
        values = [value for _, value in versions[1 + lacks_first : self.seen[session]]]
        if "n3-swaps-two-writes" in self.modes and self.request["at"] == 3 and len(values) > 4:
            values[1], values[2] = values[2], values[1]
        return {"list": values}

    def read(self, versions: list[Any], args: Json) -> Json:
        return {"value": [None, *self.read_list(versions, args)["list"]][-1]}

    def append(self, versions: list[Any], args: Json) -> str:
        versions.append((self.now, args["value"]))
        if "sessions-forget-writes" not in self.modes:
            self.seen[self.client, self.request["key"]] = len(versions)
        return "written"

    def cas(self, versions: list[Any], args: Json) -> str:
        current = versions[self.visible(versions) - 1 if "compares-at-follower" in self.modes else -1][1]
        if "refuses-most-swaps" in self.modes and self.writes % 20:
            return "refused"
        # At the `stale` level this is correct: most swaps are first compared at a replica that is still empty.
        if "asks-an-empty-replica" in self.modes and self.writes % 20 and versions[0][1] != args["expect"]:
            return "refused"
        if self.sometimes("applies-refused") and current != args["expect"]:
            self.append(versions, args)
            return "refused"
        return self.append(versions, args) if current == args["expect"] else "refused"


class Transactions(Machine):
    """A group is the list of its states, each with the time of its commit."""

    PREFIX = "transaction-"

    def __init__(self, modes: set[str]) -> None:
        super().__init__(modes, lambda: [(0.0, {})])
        #: The groups in which a range finds nothing.
        self.unindexed: set[str] = set()

    def signs_of_a_marker(self, group: Any) -> int:
        return max(group[-1][1], default=0)

    def restart(self, now: float) -> None:
        super().restart(now)
        if "forgets-last-writes" in self.modes:
            for versions in self.groups.values():
                # A group has 8 keys, and writes a ninth as it retires.
                versions[-1][1].pop(8, None)
        if "forgets-old-ranges" in self.modes:
            self.unindexed = {group for group, versions in self.groups.items() if 8 in versions[-1][1]}

    def txn(self, versions: list[Any], args: Json) -> Json:
        steps = [next(iter(step.items())) for step in args["steps"]]
        written = [step["key"] for kind, step in steps if kind in ("append", "cas")]
        if self.restarted_at or "from-the-start" in self.modes:
            if "refuses-several-keys" in self.modes and len(set(written)) > 1:
                raise Refusal("failed")
            if "refuses-ranges" in self.modes and any(kind == "range" for kind, _ in steps):
                raise Refusal("failed")
        latest = versions[-1][1]
        snapshot = latest if written and "snapshots" not in self.modes else versions[self.visible(versions) - 1][1]
        if "n3-has-only-markers" in self.modes and self.request["at"] == 3 and not written:
            snapshot = {key: values for key, values in snapshot.items() if key >= 8}
        conditions = [step for kind, step in steps if kind == "cas"]
        refused = any(snapshot.get(it["key"], [None]) != [it["expect"]] for it in conditions)
        if "refuses-most-swaps" in self.modes and conditions and max(written) < 8:
            refused = refused or self.writes % 20 > 0
        state, results = dict(snapshot), list[Any]()
        for kind, step in steps:
            if kind == "range" and self.request["key"] in self.unindexed:
                results.append({"entries": []})
            elif kind == "range":
                end = step["to"] - ("ranges-end-early" in self.modes)
                results.append({"entries": [it for it in state.items() if step["from"] <= it[0] < end]})
            elif kind == "read" and "hides-own-writes" in self.modes:
                results.append({"list": snapshot.get(step["key"], [])})
            elif kind == "read" and "odd-keys-lag" in self.modes and step["key"] in (1, 3, 5) and not written:
                results.append({"list": versions[-2:][0][1].get(step["key"], [])})
            elif kind == "read" or refused:
                results.append({"list": state.get(step["key"], [])})
            else:
                state[step["key"]] = [*(state.get(step["key"], []) if kind == "append" else []), step["value"]]
                results.append("written")
        if written and not refused:
            if any(latest.get(key) != snapshot.get(key) for key in written) and "last-writer-wins" not in self.modes:
                raise Refusal("failed")
            if "aborts-most-writes" in self.modes and self.writes % 20 and max(written) < 8:
                raise Refusal("failed")
            is_torn = len(set(written)) > 1 and self.sometimes("tears-unknown")
            if not self.sometimes("drops-commits"):
                versions.append((self.now, latest | {key: state[key] for key in written[: 1 if is_torn else None]}))
            if is_torn:
                raise Refusal("unknown")
        return {"refused": refused, "results": results}


@dataclass
class Lock:
    holder: int | None = None
    expires_at: float = 0
    resource: int | None = None


class Locks(Machine):
    PREFIX = "lock-"
    TTL = 1

    def __init__(self, modes: set[str]) -> None:
        super().__init__(modes, Lock)
        self.idle_at_restart: set[str] = set()

    def holds(self, lock: Lock, args: Json) -> bool:
        # A restart must not bring back a lease that a client has been told is over.
        if "extends-leases-at-restart" in self.modes and self.now >= lock.expires_at:
            lock.holder = None
        return lock.holder == args["token"] and (self.now < lock.expires_at or "expires-lazily" in self.modes)

    def acquire(self, lock: Lock, _: Json) -> Json | str:
        is_free = self.now >= lock.expires_at and not (lock.holder and "never-expires" in self.modes)
        if "grants-the-holders-token" in self.modes and not is_free and self.writes % 23 == 0:
            return {"granted": {"token": lock.holder}}
        if "busy-after-restart" in self.modes and self.restarted_at:
            return "busy"
        if not is_free:
            return "busy"
        lock.holder, lock.expires_at = self.tick(), self.now + self.TTL * (0.7 if "short-leases" in self.modes else 1)
        return {"granted": {"token": lock.holder}}

    def renew(self, lock: Lock, args: Json) -> str:
        if not self.holds(lock, args):
            return "not-held"
        lock.expires_at = lock.expires_at if "ignores-renewals" in self.modes else self.now + self.TTL
        return "done"

    def release(self, lock: Lock, args: Json) -> str:
        holds = self.holds(lock, args)
        if holds and "keeps-released-tokens" in self.modes:
            lock.expires_at = 0
        elif holds and "releases-nothing" not in self.modes or "anyone-releases" in self.modes:
            lock.holder, lock.expires_at = None, 0
        return "done" if holds else "not-held"

    def write(self, lock: Lock, args: Json) -> str:
        holds = self.holds(lock, args)
        if "keeps-released-tokens" in self.modes and not lock.expires_at:
            holds = lock.holder == args["token"]
        if "unfences-idle-locks" in self.modes and self.request["key"] in self.idle_at_restart:
            holds = holds or lock.resource == args["token"]
        if "fences-by-last-write" in self.modes:
            holds = args["token"] >= (lock.resource or 0)
        if holds or "applies-fenced-writes" in self.modes:
            lock.resource = args["token"]
        return "done" if holds else "not-held"

    def read(self, lock: Lock, _: Json) -> Json:
        return {"resource": lock.resource}

    def restart(self, now: float) -> None:
        super().restart(now)
        last = max(self.written_at.values(), default=0)
        self.idle_at_restart = {key for key, at in self.written_at.items() if at < last - 1.5}
        if "resets-revision" in self.modes:
            self.revision = 1
        for lock in self.groups.values():
            if "extends-leases-at-restart" in self.modes and lock.holder:
                lock.expires_at = now + 3600
            if "ends-leases-at-restart" in self.modes:
                lock.holder, lock.expires_at = None, 0
            if "extends-leases" in self.modes and now < lock.expires_at:
                lock.expires_at = now + 2 * self.TTL


class Counters(Machine):
    """For the model in counter.lua."""

    PREFIX = "own-"

    def __init__(self, modes: set[str]) -> None:
        super().__init__(modes, list)

    def add(self, amounts: list[int], args: Json) -> None:
        amounts.append(args["amount"])

    def read(self, amounts: list[int], _: Json) -> int:
        return sum(amounts)


MACHINES = {
    "register": Registers,
    "append": Lists,
    "fifo-queue": FifoQueues,
    "at-least-once-queue": AtLeastOnceQueues,
    "log": Logs,
    "watch": Watches,
    "weak-reads": WeakReads,
    "transaction": Transactions,
    "lock": Locks,
    "own": Counters,
}
