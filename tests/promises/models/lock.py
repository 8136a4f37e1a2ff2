"""docs/models/lock.md, by trying every order of the operations and of the leases' beginnings and ends."""

import functools

from operations import hi, lo
from truth import MS

from .lines import line, misplace, ok, outcome

SETTINGS = [dict(name="lock", ttl="30ms", min_ttl_percent=percent) for percent in (90, 0)]


def history(random, _settings):
    ops, token, holder, until, resource = [], 0, None, 0, None
    for step in range(random.randint(3, 8)):
        (told, applies), args, lies = outcome(random), None, random.random() < 0.12
        if step >= until or random.random() < 0.08:
            holder = None
        f = random.choice(["acquire", "renew", "release", "write", "write", "read"]) if token else "acquire"
        if f == "read":
            reply = {"resource": random.choice([None, token, token + 1]) if lies else resource}
        elif f == "acquire" and holder and not lies:
            reply = "busy"
        elif f == "acquire":
            token += random.choice([1, 1, 1, 1, 2, 0, -1]) if token > 1 else 1
            reply = {"granted": {"token": token}}
            holder, until = (token, step + 3) if applies else (holder, until)
        else:
            args = {"token": random.choice([token, token, token, max(1, token - 1)])}
            reply = "done" if (args["token"] == holder) != lies else "not-held"
            if applies and reply == "done":
                until = {"renew": step + 3, "release": 0}.get(f, until)
                resource = args["token"] if f == "write" else resource
        ops.append(line(random, step, told, f, args, reply))
    return misplace(random, ops)


def token_of(op):
    return op["reply"]["granted"]["token"] if op["f"] == "acquire" else op.get("args", {}).get("token")


def is_legal(ops, settings):
    least = 30 * MS * settings["min_ttl_percent"] // 100
    ops = [
        op
        for op in ops
        if (op["reply"] != "busy" if op["outcome"] == "ok" else op["outcome"] == "unknown" and "args" in op)
    ]
    tokens, granted = sorted(set(map(token_of, ops)) - {None}), set(map(token_of, ok(ops, "acquire")))

    @functools.cache
    def search(left, time, ended, is_held, until, resource):
        """`ended` leases are over, and `is_held` says whether the next has begun."""
        if all(ops[index]["outcome"] != "ok" for index in left):
            return True
        token = tokens[ended] if ended < len(tokens) else None
        if is_held and search(left, max(time, until), ended + 1, False, 0, resource):
            return True
        if not is_held and token and token not in granted and search(left, time, ended, True, 0, resource):
            return True
        for index in left:
            op, after = ops[index], None
            if op["f"] == "read":
                after = op["reply"]["resource"] == resource and (ended, is_held, until, resource)
            elif op["f"] == "acquire":
                after = not is_held and token_of(op) == token and (ended, True, lo(op) + least, resource)
            elif op.get("reply") == "not-held":
                after = token_of(op) in tokens[:ended] and (ended, is_held, until, resource)
            elif is_held and token_of(op) == token:
                after = {
                    "renew": (ended, True, max(until, lo(op) + least), resource),
                    "release": (ended + 1, False, 0, resource),
                    "write": (ended, True, until, token),
                }[op["f"]]
            if after and time <= hi(op) and search(left - {index}, max(time, lo(op)), *after):
                return True
        return False

    return search(frozenset(range(len(ops))), 0, 0, False, 0, None)
