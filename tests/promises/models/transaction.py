"""docs/models/transaction.md, by trying every sequence of begins and commits."""

from .lines import line, misplace, outcome, precedes

LEVELS = ("strict-serializable", "serializable", "strong-snapshot-isolation", "snapshot-isolation")
LEVELS += ("strong-session-serializable", "strong-session-snapshot-isolation", "read-committed")
SETTINGS = [dict(name="transaction", isolation=level) for level in LEVELS]
KEYS = 3


def run(steps, state):
    """The reply to a transaction that begins at `state`, and the lists that it writes."""
    steps = [next(iter(step.items())) for step in steps]
    is_refused = any(
        f == "cas" and state[args["key"]] != [args["expect"]] * (args["expect"] is not None) for f, args in steps
    )
    results, written = [], {}
    for f, args in steps:
        view = state | written
        if f == "range":
            results.append({"entries": [[key, view[key]] for key in range(args["from"], args["to"]) if view[key]]})
        elif f == "read" or is_refused:
            results.append({"list": view[args["key"]]})
        else:
            written[args["key"]] = (view[args["key"]] if f == "append" else []) + [args["value"]]
            results.append("written")
    return {"refused": is_refused, "results": results}, written


def history(random, settings):
    writes = ["append", "write"] + ["cas"] * (settings["isolation"] != "read-committed")
    ops, states, write = [], [{key: [] for key in range(KEYS)}], random.choice(writes)
    for step in range(random.randint(3, 5)):
        (told, applies), steps, unwritten = outcome(random), [], random.sample(range(KEYS), KEYS)
        snapshot = random.choice(states[-3:] + states[-1:])
        if random.random() < 0.3:
            snapshot = {key: random.choice(states)[key] for key in range(KEYS)}
        if settings["isolation"] == "read-committed":  # Old snapshots are legal, so it takes aborted and partial ones.
            told = "failed" if random.random() < 0.3 else told
            snapshot = {key: values[: -(random.random() < 0.2) or None] for key, values in states[-1].items()}
        for index in range(random.randint(1, 3)):
            f, key, value = random.choice(["read", "read", "range", write, write]), random.randrange(KEYS), 10 * step
            if f == "cas":
                key = unwritten.pop()
                found = random.choice([snapshot, snapshot, states[0]])[key]
                steps.append({f: dict(key=key, value=value + index, expect=found[0] if found else None)})
            else:
                args = {"read": dict(key=key), "range": {"from": key // 2, "to": KEYS}}
                steps.append({f: args.get(f, dict(key=key, value=value + index))})
        reply, written = run(steps, snapshot)
        if applies and written:
            added = {key: states[-1][key] + values[len(snapshot[key]) :] for key, values in written.items()}
            states.append(states[-1] | (added if write == "append" and random.random() < 0.8 else written))
        ops.append(line(random, step, told, "txn", {"steps": steps}, reply))
    return misplace(random, ops)


def commits_in_turn(ops: list[dict], states: list[dict]) -> bool:
    """Read committed. A transaction may read any of a key's `states` so far, with its own writes on top."""

    def after(op: dict) -> dict | None:
        views, steps = states, [next(iter(step.items())) for step in op["args"]["steps"]]
        for index, (f, args) in enumerate(steps):
            if f in ("append", "write"):
                views = [view | {args["key"]: view[args["key"]] * (f == "append") + [args["value"]]} for view in views]
            elif op["outcome"] == "ok":
                result = op["reply"]["results"][index]
                seen = {args["key"]: result["list"]} if f == "read" else dict(result["entries"])
                for key in seen if f == "read" else range(args["from"], args["to"]):
                    if seen.get(key, []) not in [view[key] for view in views]:
                        return None
        return views[-1]

    return all(op["outcome"] != "ok" for op in ops) or any(
        commits_in_turn([other for other in ops if other is not op], [*states, state])
        for op in ops
        if (state := after(op))
    )


def is_legal(ops, settings):
    if settings["isolation"] == "read-committed":
        return commits_in_turn([op for op in ops if op["outcome"] != "failed"], [{key: [] for key in range(KEYS)}])
    may_overlap, respects_time = "snapshot" in settings["isolation"], settings["isolation"].startswith("str")

    def is_before(first: int, second: int) -> bool:
        a, b = ops[first], ops[second]
        if "session" in settings["isolation"]:
            return a["outcome"] == "ok" and a["worker"] == b["worker"] and first < second
        return respects_time and precedes(a, b)

    def search(left, running, state):
        """`running` has the writes of each transaction that has begun, and has not committed."""
        if not running and all(ops[index]["outcome"] != "ok" for index in left):
            return True
        for index, written in running.items():
            others = {other: theirs for other, theirs in running.items() if other != index}
            conflicts = any(written.keys() & theirs.keys() for theirs in others.values())
            if not conflicts and search(left, others, state | written):
                return True
        for index in left if may_overlap or not running else []:
            op = ops[index]
            reply, written = run(op["args"]["steps"], state)
            is_early = any(is_before(other, index) for other in [*left, *running])
            fits = reply == op["reply"] if op["outcome"] == "ok" else not reply["refused"]
            if fits and not is_early and search(left - {index}, running | {index: written}, state):
                return True
        return False

    begun = {index for index, op in enumerate(ops) if op["outcome"] != "failed"}
    return search(begun, {}, {key: [] for key in range(KEYS)})
