"""docs/models/weak-reads.md, by trying every sequence of writes."""

import itertools

from .lines import line, misplace, ok, outcome, precedes

SETTINGS = [
    dict(name="weak-reads", level=level, data=data) for level in ("stale", "session") for data in ("register", "list")
]


def history(random, settings):
    is_list, ops = settings["data"] == "list", []
    states = [[] if is_list else None]
    for step in range(random.randint(2, 7)):
        (told, applies), args, lies = outcome(random), dict(session=random.choice([0, 0, 1])), random.random() < 0.15
        if random.random() < 0.5:
            state = random.choice(states[-2:])
            if lies:
                state = random.sample(range(step + 1), random.randint(0, min(2, step + 1))) if is_list else step - 1
            f, reply = ("read-list", {"list": state}) if is_list else ("read", {"value": state})
        elif is_list:
            f, args["value"], reply = "append", step, "written"
            states += [states[-1] + [step]] * (applies and not lies)
        else:
            f, args["value"], args["expect"] = "cas", step, random.choice(states[-2:] + states[-1:])
            reply = "written" if (args["expect"] == states[-1]) != lies else "refused"
            states += [step] * (applies and reply == "written")
            if reply == "refused" and random.random() < 0.5:
                reply = {"found": random.choice(states[-2:] + [step - 1])}
        ops.append(line(random, step, told, f, args, reply))
    return misplace(random, ops)


def is_legal(ops, settings):
    acknowledged = [op for op in ops if op.get("reply") == "written"]
    unknown = [op for op in ops if op["outcome"] == "unknown" and op["f"] in ("cas", "append")]
    return any(
        fits(ops, order, settings)
        for count in range(len(unknown) + 1)
        for some in itertools.combinations(unknown, count)
        for order in itertools.permutations(acknowledged + list(some))
    )


def fits(ops, order, settings):
    if any(precedes(later, earlier) for earlier, later in itertools.combinations(order, 2)):
        return False
    values = [op["args"]["value"] for op in order]
    states = [values[:n] for n in range(len(order) + 1)] if settings["data"] == "list" else [None] + values
    if settings["data"] == "register" and any(op["args"]["expect"] != state for op, state in zip(order, states)):
        return False
    floors = {}
    for op in ok(ops, "read", "read-list", "cas", "append"):
        session = op["worker"], op["args"]["session"]
        floor = floors.get(session, 0) if settings["level"] == "session" else 0
        visible = [n for n in range(floor, len(states)) if not any(precedes(op, write) for write in order[:n])]
        if op["reply"] == "written":
            floors[session] = max(floor, values.index(op["args"]["value"]) + 1)
        elif op["reply"] == "refused":
            if all(states[n] == op["args"]["expect"] for n in visible):
                return False
        elif "found" in op["reply"]:
            found = op["reply"]["found"]
            if found == op["args"]["expect"] or found not in [states[n] for n in visible]:
                return False
        else:
            (shown,) = op["reply"].values()
            if shown not in [states[n] for n in visible]:
                return False
            floors[session] = states.index(shown)
    return True
