"""docs/models/log.md, rules 1 to 9. No history has `retention` or an unknown transaction, so rule 10 never applies."""

import itertools

from .lines import line, misplace, ok, outcome, precedes

SETTINGS = [dict(name="log", idempotent=idempotent) for idempotent in (True, False)]


def history(random, _settings):
    ops = [line(random, -4, "ok", "open", {"partitions": 2}, {"opened": {"replicas": [[], []]}})]
    logs, ends, commits = ([], []), [0, 0], [None]
    for step in range(random.randint(3, 8)):
        (told, applies), lies, partition = outcome(random), random.random() < 0.2, random.choice([0, 0, 0, 1])
        f = random.choice(["send"] * 4 + ["poll", "poll", "consume", "commit", "committed"])
        since = random.randint(0, ends[partition])
        if f == "send":
            args = {"messages": [[partition, 10 * step + n] for n in range(random.randint(1, 2))]}
            if told != "unknown" and random.random() < 0.2:
                args["transaction"] = {"abort": random.random() < 0.5}
                applies = applies and (lies or not args["transaction"]["abort"])
            reply = {"sent": {"offsets": []}}
            for _, value in args["messages"]:
                ends[partition] = max(1, ends[partition] + random.choice([1, 1, 2] + [0, -1] * (lies and step % 2)))
                reply["sent"]["offsets"].append(ends[partition] - 1)
                logs[partition].extend([[ends[partition] - 1, value]] * applies)
            if applies and random.random() < 0.1:  # A retry.
                logs[partition].append([ends[partition], value])
                ends[partition] += 1
        elif f in ("poll", "consume"):
            messages = [list(each) for each in logs[partition] if each[0] >= since][: random.randint(1, 4)]
            if lies and messages:
                index, field = random.randrange(len(messages)), random.randrange(4)
                if field < 2:
                    messages[index][field] += 1
                else:
                    del messages[index]
            args, reply = {"partition": partition, "from": since}, {"polled": {"messages": messages}}
            if f == "consume":
                batch = dict(partition=partition, messages=messages) | random.choice([{}, {"from": since}])
                args, reply = {"group": 0}, {"consumed": {"assigned": [partition], "batches": [batch]}}
        elif f == "commit":
            args, reply = {"group": 0, "offsets": [[0, since]]}, "done"
            commits += [since] * applies
        else:
            offset = random.choice(commits + [since]) if lies else commits[-1]
            args = {"group": 0, "final": random.random() < 0.7}
            reply = {"committed": {"offsets": [[0, offset]] * (offset is not None)}}
        ops.append(line(random, step, told, f, args, reply))
    return misplace(random, ops)


def is_void(op):
    return op["outcome"] == "failed" or op["args"].get("transaction", {}).get("abort")


def increases(offsets):
    return all(a < b for a, b in zip(offsets, offsets[1:]))


def is_legal(ops, settings):
    sends = {tuple(message): op for op in ops if op["f"] == "send" for message in op["args"]["messages"]}
    commits = [op for op in ops if op["f"] == "commit" and not is_void(op)]
    fetches = [(op, op["args"] | op["reply"]["polled"]) for op in ok(ops, "poll")]
    fetches += [(op, batch) for op in ok(ops, "consume") for batch in op["reply"]["consumed"]["batches"]]
    placed = [(op, fetch["partition"], *message) for op, fetch in fetches for message in fetch["messages"]]
    if any((partition, value) not in sends or is_void(sends[partition, value]) for _, partition, _, value in placed):
        return False  # Rules 2 and 3.
    for op in ok(ops, "send"):
        offsets = [] if is_void(op) else op["reply"]["sent"]["offsets"]
        placed += [(op, partition, at, value) for (partition, value), at in zip(op["args"]["messages"], offsets)]
    for (op, partition, b, value), (_, other_partition, a, other) in itertools.product(placed, repeat=2):
        if partition != other_partition:
            continue
        if a == b and value != other or a <= b and precedes(op, sends[partition, other]):  # Rules 4 and 6.
            return False
        is_one_batch = sends[partition, value] is sends[partition, other]
        if settings["idempotent"] and is_one_batch and value <= other and a < b:  # Rules 1 and 5.
            return False

    def sources(op, partition):
        """Each offset that may have been committed before `op` ended, and its commit."""
        pairs = [(pair, commit) for commit in commits if not precedes(op, commit) for pair in commit["args"]["offsets"]]
        return [(offset, commit) for (each, offset), commit in pairs if each == partition]

    for op, fetch in fetches:
        offsets = [offset for offset, _ in fetch["messages"]]
        if offsets:
            resume = max((offset for offset, _ in sources(op, fetch["partition"])), default=0)
            first = fetch.get("from", min(offsets[0], resume))
            due = {
                at for _, partition, at, _ in placed if partition == fetch["partition"] and first <= at <= offsets[-1]
            }
            if not increases([first - 1] + offsets) or not due <= set(offsets):  # Rules 1 and 7.
                return False
    for op in ok(ops, "committed"):
        shown = dict(op["reply"]["committed"]["offsets"]).get(0, -1)
        own = [commit for offset, commit in sources(op, 0) if offset == shown]
        if shown >= 0 and not own:  # Rule 8.
            return False
        for offset, commit in sources(op, 0) if op["args"]["final"] else []:  # Rule 9.
            if offset > shown and precedes(commit, op) and all(precedes(each, commit) for each in own):
                return False
    return True
