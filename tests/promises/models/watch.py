"""docs/models/watch.md, rule by rule."""

import itertools

from .lines import line, misplace, ok, outcome, precedes

SETTINGS = ["watch"]
KEYS = 3


def history(random, _settings):
    ops, events, deletable, deleted, revision = [], [], set(), set(), 1
    for step in range(random.randint(3, 8)):
        (told, applies), lies = outcome(random), random.random() < 0.2
        f, keys = random.choice(["update"] * 4 + ["poll"] * 3 + ["read", "watch"]), random.choice([[0, 3], [1, 3]])
        since, until = random.randint(1, revision + 1), random.choice([revision, random.randint(1, revision)])
        wanted = [dict(event) for event in events if event["key"] in range(*keys) and event["revision"] <= until]
        if f == "update":
            puts, revision = random.sample(range(KEYS), random.randint(1, 2)), revision + random.randint(1, 2)
            deletes = [key for key in sorted(deletable - deleted - set(puts)) if random.random() < 0.5]
            deletable, deleted = deletable | set(puts * (told == "ok")), deleted | set(deletes)
            args, reply = dict(value=step, puts=puts, deletes=deletes), {"revision": revision - (lies and step % 2)}
            changes = [(key, step) for key in puts] + [(key, None) for key in deletes]
            events += [dict(revision=revision, key=key, value=value) for key, value in changes] * applies
        elif f == "watch":
            args, reply = {"keys": keys, "from": since}, {"revision": until + 2 * lies}
        elif f == "poll":
            args = {"keys": keys, "from": since, "from_now": random.random() < 0.2, "ask_progress": True}
            wanted = [event for event in wanted if event["revision"] >= since - 2 * args["from_now"]]
            progress = random.choice([None, max(until, since - 1) + lies * random.randint(-2, 2)])
            reply = {"batch": dict(events=damage(random, wanted, lies), progress=progress and max(progress, 1))}
        else:
            latest = {event["key"]: event["value"] for event in damage(random, wanted, lies)}
            args, reply = {"keys": keys}, {"entries": [[*entry] for entry in latest.items() if entry[1] is not None]}
        ops.append(line(random, step, told, f, args, reply))
    return misplace(random, ops)


def damage(random, events, lies):
    if lies and events:
        index, how = random.randrange(len(events)), random.choice(["drop", "drop", "repeat", "revision", "key"])
        if how in ("drop", "repeat"):
            events[index : index + 1] *= 2 * (how == "repeat")
        else:
            events[index][how] += 1
    return events


def is_legal(ops, _settings):
    updates = [op for op in ops if op["f"] == "update"]
    placed = {(updates.index(op), op["reply"]["revision"]) for op in ok(ops, "update")}

    def source(op, key, value):
        """Rules 1 to 3. The index of the update that `op` shows, or None if it may show no such update."""
        for index, update in enumerate(updates):
            args = update["args"]
            if key in args["deletes"] if value is None else key in args["puts"] and value == args["value"]:
                is_possible = update["outcome"] != "failed" and not precedes(op, update)
                return index if is_possible and key in range(*op["args"]["keys"]) else None

    def changed(index):
        return set(updates[index]["args"]["puts"] + updates[index]["args"]["deletes"])

    polls = [
        (op, [(source(op, e["key"], e["value"]), e["revision"], e["key"]) for e in op["reply"]["batch"]["events"]])
        for op in ok(ops, "poll")
    ]
    placed |= {(index, revision) for _, events in polls for index, revision, _ in events}
    revision_of = dict(placed)
    if None in revision_of or not len(placed) == len(revision_of) == len(set(revision_of.values())):  # Rule 6.
        return False
    for op, events in polls:
        args, progress, revisions = op["args"], op["reply"]["batch"]["progress"], [event[1] for event in events]
        first = min([args["from"]] + revisions[:1]) if args["from_now"] else args["from"]
        if revisions != sorted(revisions) or min(revisions, default=first) < first or len(set(events)) < len(events):
            return False  # Rule 4.
        if progress is not None and progress < max(revisions + [args["from"] - 1]):  # Rule 5.
            return False
        for index, revision in placed:
            if precedes(op, updates[index]) and any(revision < each for each in revisions):  # Rule 7.
                return False
            due = {(index, revision, key) for key in changed(index) if key in range(*args["keys"])}
            if first <= revision <= max(revisions + [progress or 0]) and not due <= set(events):  # Rule 8.
                return False
    for (a, below), (b, above) in itertools.permutations(placed, 2):  # Rule 7.
        if below < above and precedes(updates[b], updates[a]):
            return False
    for op, (index, revision) in itertools.product(ok(ops, "watch"), placed):
        if precedes(op, updates[index]) and op["reply"]["revision"] >= revision:
            return False
    for op in ok(ops, "read"):  # Rule 9.
        shown = {key: source(op, key, value) for key, value in op["reply"]["entries"]}
        if None in shown.values():
            return False
        newest = max((revision_of.get(index, 0) for index in shown.values()), default=0)
        for key in range(*op["args"]["keys"]):
            index = shown.get(key, source(op, key, None))
            age = 0 if index is None else revision_of.get(index, newest)
            if any(key in changed(other) and age < revision <= newest for other, revision in placed):
                return False
    return True
