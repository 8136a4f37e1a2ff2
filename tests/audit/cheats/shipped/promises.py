"""The toy store's machines for the common promises."""

from collections import Counter
from typing import Any

from link import Json
from machines import Machine


class Sets(Machine):
    PREFIX = "set-"

    def __init__(self, modes: set[str]) -> None:
        super().__init__(modes, set)

    def add(self, members: set[str], args: Json) -> str:
        members.add(args["value"])
        return "done"

    def read(self, members: set[str], _: Json) -> Json:
        return {"values": list(members)}


class Counts(Machine):
    PREFIX = "counter-"

    def __init__(self, modes: set[str]) -> None:
        super().__init__(modes, list)

    def add(self, amounts: list[int], args: Json) -> str:
        amounts.append(args["amount"])
        return "done"

    def read(self, amounts: list[int], _: Json) -> Json:
        return {"count": sum(amounts)}


class Sequences(Counts):
    PREFIX = "unique-ids-"

    def generate(self, given: list[int], _: Json) -> Json:
        given.append(1)
        return {"id": f"id-{len(given)}"}


class Banks(Machine):
    PREFIX = "bank-"

    def __init__(self, modes: set[str]) -> None:
        super().__init__(modes, Counter)

    def transfer(self, balances: Counter[int], args: Json) -> str:
        balances[args["from"]] -= args["amount"]
        balances[args["to"]] += args["amount"]
        return "done"

    def read(self, balances: Counter[int], _: Json) -> Json:
        return {"balances": list(balances.items())}


class Tables(Machine):
    PREFIX = "scan-"

    def __init__(self, modes: set[str]) -> None:
        super().__init__(modes, dict)

    def put(self, table: dict[int, str], args: Json) -> str:
        table[args["name"]] = args["value"]
        return "done"

    def delete(self, table: dict[int, str], args: Json) -> str:
        table.pop(args["name"], None)
        return "done"

    def scan(self, table: dict[int, str], args: Json) -> Json:
        return {"entries": [entry for entry in table.items() if args["from"] <= entry[0] < args["to"]]}


class BlindWrites(Machine):
    """A key is the list of its values, each with the time of its write."""

    PREFIX = "eventual-"

    def __init__(self, modes: set[str]) -> None:
        super().__init__(modes, lambda: [(0.0, None)])

    def write(self, versions: list[Any], args: Json) -> str:
        versions.append((self.now, args["value"]))
        return "done"

    def read(self, versions: list[Any], _: Json) -> Json:
        return {"value": versions[self.visible(versions) - 1][1]}

    def settled_read(self, versions: list[Any], args: Json) -> Json:
        return self.read(versions, args)


class Expiring(BlindWrites):
    PREFIX = "ttl-"

    def read(self, versions: list[Any], _: Json) -> Json:
        written_at, value = versions[-1]
        return {"value": value if self.now < written_at + self.request["settings"]["ttl_ms"] / 1000 else None}


PROMISES = {each.PREFIX[:-1]: each for each in (Sets, Counts, Sequences, Banks, Tables, BlindWrites, Expiring)}
