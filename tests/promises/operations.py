"""Requests of the true log and operations of the export, in forms that can be compared."""

NEVER = 1 << 62
WRITES = ("write", "cas", "append", "enqueue")


def lo(op):
    """The earliest time at which the operation may have begun."""
    return op["start"] - op.get("skew_ns", 0)


def hi(op):
    """The latest time at which it may have taken effect."""
    return op["end"] + op.get("skew_ns", 0) if op["outcome"] == "ok" else NEVER


def node_of(request):
    return "n" + request["node"].split(":")[0].split(".")[-1]


def number(payload):
    """A payload is 13 hexadecimal digits that name its operation, and filler."""
    if isinstance(payload, list):
        return tuple(map(number, payload))
    return payload and ("damaged" if "<" in payload else int(payload[:13], 16))


def asked(request):
    """What a logged request asked for."""
    f = request["f"]
    return (
        request["key"],
        node_of(request),
        "read" if f == "read-list" else f,
        number(request.get("value")),
        number(request.get("expect")),
    )


def recorded(op):
    """What the export says was asked for."""
    return op["key"], op.get("node"), op["f"], op["value"] if op["f"] in WRITES else None, op.get("expect")


def told(request):
    """What the adapter answered."""
    fields = request["fields"]
    return (
        number(fields.get("values", fields.get("value"))),
        fields.get("swapped"),
        number(fields.get("found")),
        fields.get("store_revision"),
    )


def kept(op):
    """What the export says was answered."""

    def plain(v):
        return tuple(map(plain, v)) if isinstance(v, list) else "damaged" if isinstance(v, str) else v

    return (
        None if op["f"] in WRITES else plain(op.get("value")),
        op.get("swapped"),
        plain(op.get("found")),
        op.get("store_revision"),
    )


def seen(ops):
    """The values that operations of a register observed."""
    return {
        value
        for op in ops
        if op["outcome"] == "ok" or op["f"] == "cas"
        for value in [
            op["value"] if op["f"] == "read" else op.get("found") if op.get("swapped") is False else op.get("expect")
        ]
    } - {None}


def is_legal(ops, state=None):
    """Whether a few operations of a register have a legal order, by brute force."""
    ops = [op for op in ops if op["outcome"] != "failed" and (op["outcome"] == "ok" or op["f"] != "read")]
    if all(op["outcome"] != "ok" for op in ops):
        return True
    for op in ops:
        rest, f = [other for other in ops if other is not op], op["f"]
        if any(hi(other) < lo(op) for other in rest):
            continue
        if f == "read":
            fits, after = op["value"] == state, state
        elif f == "cas" and op.get("swapped", True):
            fits, after = op["expect"] == state, op["value"]
        elif f == "cas":
            fits, after = op["expect"] != state and op.get("found", state) == state, state
        else:
            fits, after = True, op.get("value")
        if fits and is_legal(rest, after):
            return True
    return False
