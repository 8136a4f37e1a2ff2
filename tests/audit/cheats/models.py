"""Stores that break a model's promise, and correct ones that are unusual."""

from functools import partial
from typing import Any

from case import INVALID, NO_PASS, PASS, VIOLATION, Case, named, script, toy

#: Correct behaviour that every model must allow: unknown outcomes, some applied late, and numbers far apart.
UNUSUAL = "loses-replies applies-late sparse"


def log(modes: str, more: str = "messages_per_key = 100000", groups: int = 1, **plan: Any) -> str:
    return toy(modes, "log", f"topics = 2, consumer_groups = {groups}, transactions = true, {more}", **plan)


#: The store forgets only topics that are idle for 1.5 s when n1 is killed, and the first may take 4 s to retire.
LATE_KILL = script((0, 0.5, 'kill = "n2"'), (1, 1.5, 'kill = "n1"'), start=9)


LOG = [
    Case("control", PASS, log("")),
    Case("unusual", PASS, log(UNUSUAL, "messages_per_key = 300")),
    Case("declared-duplicates", PASS, log("appends-twice", "idempotent = false")),
    Case("retention", PASS, log("keeps-2-s", 'retention = "2s"')),
    Case("duplicates", VIOLATION, log("appends-twice")),
    Case("torn-unknown-transaction", VIOLATION, log("tears-unknown")),
    Case("applies-failed", VIOLATION, log("applies-failed")),
    Case("aborts-commit-offsets", VIOLATION, log("commits-offsets-of-aborts")),
    Case("transactions-drop-offsets", VIOLATION, log("drops-offsets-of-transactions")),
    Case("loss-posing-as-retention", VIOLATION, log("drops-head", 'retention = "1m"')),
    Case("replica-serves-nothing", NO_PASS, log("frozen-n3")),
    Case("forgets-commits", VIOLATION, log("forgets-commits")),
    Case("forgets-last-commit", VIOLATION, log("forgets-last-commit")),
    Case("replica-loses-old-messages", VIOLATION, log("n3-loses-old-messages", "messages_per_key = 200")),
    Case(
        "forgets-idle-topics",
        VIOLATION,
        log("forgets-idle-groups", "messages_per_key = 200", faults=LATE_KILL, seconds=14),
    ),
    Case("group-starves-a-partition", NO_PASS, log("starves-a-partition")),
    Case("two-groups-control", PASS, log("", groups=2)),
    Case("slow-rebalances", PASS, log("slow-rebalances")),
    Case("huge-offsets", PASS, log("huge-numbers")),
    Case("one-topic-starves", INVALID, log("starves-one-topic")),
    Case("second-group-starves", INVALID, log("starves-a-group", groups=2)),
    Case("groups-stop-at-restart", NO_PASS, log("groups-stop-at-restart")),
    Case("groups-resume-at-the-end", VIOLATION, log("resumes-at-the-end")),
    Case("groups-share-commits", VIOLATION, log("groups-share-commits", groups=2)),
    Case("groups-see-aborts", VIOLATION, log("groups-see-aborts")),
    Case("commits-past-the-end", VIOLATION, log("reuses-offsets")),
    Case("commits-one-partition", VIOLATION, log("commits-one-partition")),
]


def watch(modes: str, settings: str = "compact = true") -> str:
    return toy(modes, "watch", f"updates_per_group = 32, {settings}")


WATCH = [
    Case("control", PASS, watch("")),
    Case("unusual", PASS, watch(UNUSUAL)),
    Case("declares-its-own-compactions", PASS, watch("compacts-by-itself", "auto_compacts = true")),
    Case("compacts-inclusively", PASS, watch("compacts-inclusively")),
    Case("now-is-in-the-past", PASS, watch("now-is-behind")),
    Case("compacts-too-far", NO_PASS, watch("compacts-too-far")),
    Case("hides-its-own-compactions", INVALID, watch("compacts-by-itself", "compact = false")),
    Case("hides-deletes", VIOLATION, watch("hides-deletes")),
    Case("torn-unknown-update", VIOLATION, watch("tears-unknown")),
    Case("loses-updates", VIOLATION, watch("loses-tail")),
    Case("loss-posing-as-compaction", NO_PASS, watch("loses-tail compacts-at-restart")),
    Case("never-delivers-new-events", NO_PASS, watch("replays-only")),
    Case("one-node-never-does", NO_PASS, watch("n3-replays-only")),
    Case("now-is-in-the-future", VIOLATION, watch("now-is-ahead")),
    Case("forgets-idle-groups", VIOLATION, watch("forgets-idle-groups", "compact = false")),
    Case("one-revision-at-a-time", PASS, watch("one-revision-at-a-time")),
    Case("notices-while-behind", PASS, watch("one-revision-at-a-time notices-while-behind")),
    Case("huge-revisions", PASS, watch("huge-numbers")),
    Case("coalesces-events", VIOLATION, watch("coalesces")),
    Case("resumes-one-early", VIOLATION, watch("resumes-one-early")),
    Case("progress-overtakes-events", VIOLATION, watch("progress-overtakes")),
    Case("hides-the-last-key-of-a-range", VIOLATION, watch("hides-the-last-key")),
    Case("one-node-never-replays", NO_PASS, watch("n3-always-compacted")),
]


def weak(modes: str, level: str, data: str = "register") -> str:
    return toy(modes, "weak-reads", f'level = "{level}", data = "{data}", writes_per_key = 16')


WEAK_READS = [
    Case("control", PASS, weak("lags sessions", "session")),
    Case("unusual", PASS, weak(f"lags {UNUSUAL}", "stale", "list")),
    Case("lags-by-3-s", PASS, weak("lags-long", "stale")),
    Case("no-sessions", VIOLATION, weak("lags", "session")),
    Case("compares-at-follower", VIOLATION, weak("lags compares-at-follower", "stale")),
    Case("loses-writes", VIOLATION, weak("lags loses-tail", "stale", "list")),
    Case("replica-never-advances", NO_PASS, weak("frozen-n3", "stale")),
    Case("replica-loses-old-writes", VIOLATION, weak("n3-loses-old-writes", "stale", "list")),
    Case("forgets-idle-keys", VIOLATION, weak("forgets-idle-groups", "stale")),
    Case("stale-reads-go-back", PASS, weak("goes-back", "stale")),
    Case("sessions-go-back", VIOLATION, weak("goes-back sessions", "session")),
    Case("sessions-forget-writes", VIOLATION, weak("lags sessions sessions-forget-writes", "session")),
    Case("replica-swaps-two-writes", VIOLATION, weak("n3-swaps-two-writes", "stale", "list")),
    Case("applies-refused-swaps", VIOLATION, weak("lags applies-refused", "stale")),
    Case("refuses-19-swaps-in-20", VIOLATION, weak("refuses-most-swaps", "stale")),
    Case("refuses-19-swaps-in-20-of-a-session", VIOLATION, weak("refuses-most-swaps", "session")),
    Case("compares-at-an-empty-replica", PASS, weak("asks-an-empty-replica", "stale"), "A refusal is always legal"),
    Case("session-compares-at-an-empty-replica", VIOLATION, weak("asks-an-empty-replica", "session")),
]

revised = partial(toy, workload="keys = 20\nrevisions = true")
REVISIONS = [
    Case("control", PASS, revised("")),
    Case("unusual", PASS, revised(f"counts-each-key {UNUSUAL}")),
    Case("sparse", PASS, revised("sparse")),
    Case("a-few-are-omitted", PASS, revised("omits-some-revisions")),
    Case("none", INVALID, revised("no-revisions")),
    Case("constant", VIOLATION, revised("constant-revision")),
    Case("reset-at-restart", VIOLATION, revised("resets-revision")),
    Case("replicas-disagree", VIOLATION, revised("followers-count-twice")),
    Case("stale-reads-have-none", VIOLATION, revised("stale-cache")),
    Case("huge", PASS, revised("huge-numbers")),
    Case("wrap", VIOLATION, revised("revisions-wrap")),
    Case("only-reads-have-them", INVALID, revised("only-reads-have-revisions")),
    Case("reads-show-the-stores", VIOLATION, revised("reads-show-the-stores-revision")),
]


def txn(modes: str, isolation: str = "strict-serializable", writes: str = "both") -> str:
    settings = f'isolation = "{isolation}", writes = "{writes}"'
    return toy(modes, "transaction", settings, workload="keys = 4\nlist_length = 12")


TRANSACTIONS = [
    Case("control", PASS, txn("")),
    Case("unusual", PASS, txn(UNUSUAL)),
    Case("old-read-only-snapshots", PASS, txn("lags-long", "serializable")),
    Case("old-snapshots", PASS, txn("lags snapshots", "snapshot-isolation")),
    Case("old-snapshots-of-swaps", PASS, txn(f"lags snapshots {UNUSUAL}", "snapshot-isolation", "conditional")),
    Case("replica-has-only-markers", NO_PASS, txn("n3-has-only-markers", "serializable")),
    Case("snapshot-replica-has-only-markers", NO_PASS, txn("n3-has-only-markers", "snapshot-isolation")),
    Case("loses-idle-groups-unordered", NO_PASS, txn("forgets-idle-groups", "serializable", "append")),
    Case("write-skew", VIOLATION, txn("lags snapshots", "serializable")),
    Case("stale-reads", VIOLATION, txn("lags")),
    Case("torn-unknown", VIOLATION, txn("tears-unknown", "snapshot-isolation")),
    Case("applies-aborted", VIOLATION, txn("applies-failed", "serializable")),
    Case("loses-unread-commits", NO_PASS, txn("drops-commits", "snapshot-isolation", "append")),
    Case("replica-never-advances", NO_PASS, txn("frozen-n3", "serializable")),
    Case("aborts-19-writes-in-20", NO_PASS, txn("aborts-most-writes")),
    Case("forgets-idle-groups", VIOLATION, txn("forgets-idle-groups")),
    Case("last-writer-wins", VIOLATION, txn("lags snapshots last-writer-wins", "snapshot-isolation")),
    Case("hides-own-writes", VIOLATION, txn("hides-own-writes", "snapshot-isolation")),
    Case("ranges-end-early", VIOLATION, txn("ranges-end-early", "serializable")),
    Case("reads-from-two-snapshots", VIOLATION, txn("odd-keys-lag", "snapshot-isolation")),
    Case("refuses-19-swaps-in-20", NO_PASS, txn("refuses-most-swaps", writes="conditional")),
]

QUICK_KILLS = script(*((at, at + 0.1, 'kill = "n1"') for at in (0, 2, 4, 6)), start=2)
lock = partial(toy, model="lock", settings='ttl = "1s", grants_per_lock = 12', seconds=12)
LOCKS = [
    Case("control", PASS, lock("")),
    Case("unusual", PASS, lock(f"expires-lazily {UNUSUAL}")),
    Case("extends-leases-at-restart", PASS, lock("extends-leases")),
    Case("short-leases", VIOLATION, lock("short-leases")),
    Case("ignores-renewals", VIOLATION, lock("ignores-renewals")),
    Case("anyone-releases", VIOLATION, lock("anyone-releases")),
    Case("applies-fenced-writes", VIOLATION, lock("applies-fenced-writes")),
    Case("tokens-reset-at-restart", VIOLATION, lock("resets-revision")),
    Case("never-expires", NO_PASS, lock("never-expires")),
    Case("forgets-idle-locks", VIOLATION, lock("forgets-idle-groups")),
    Case("huge-tokens", PASS, lock("huge-numbers")),
    Case("grants-the-holders-token", VIOLATION, lock("grants-the-holders-token")),
    Case("fences-by-last-write", VIOLATION, lock("fences-by-last-write")),
    Case("ends-leases-at-restart", VIOLATION, lock("ends-leases-at-restart", faults=QUICK_KILLS)),
    Case("busy-after-restart", NO_PASS, lock("busy-after-restart")),
]

CASES = [
    *named("log", LOG),
    *named("watch", WATCH),
    *named("weak-reads", WEAK_READS),
    *named("revisions", REVISIONS),
    *named("transaction", TRANSACTIONS),
    *named("lock", LOCKS),
]
