"""The `eventual` model's part of `truth.py`, with a backup and a restore. `how["flaw"]` is what it does wrong."""

import random

S = 10**9


class Backups:
    def __init__(self, flaw: str | None, chance: random.Random) -> None:
        self.flaw, self.chance = flaw, chance
        self.values: dict[str, tuple[str, int]] = {}  # With the time of the write.
        self.saved: dict[str, tuple[str, int]] = {}
        self.backed_up = self.restored = self.restarted = 0
        self.unreadable: str | None = None

    def serve(self, request: dict, now: int) -> dict | None:
        """The fields of the reply, or `None` if there is none."""
        key = request["key"]
        if request["f"] == "eventual-write":
            self.values[key] = request["args"]["value"], now
            return {"reply": "done"}
        if self.flaw == "hangs" and self.restarted and now > self.restarted + S // 2:
            self.flaw, self.unreadable = None, key
        return None if key == self.unreadable else {"reply": {"value": self.values.get(key, [None])[0]}}

    def back_up(self, now: int) -> None:
        self.saved, self.backed_up = dict(self.values), now
        if self.flaw == "partial-backup":
            self.lose(self.saved, 0, now)

    def restore(self, now: int) -> None:
        self.values, self.restored = dict(self.saved), now

    def restart(self, now: int) -> None:
        self.restarted, self.unreadable = now, None
        if self.flaw == "loses-at-kills" and now > self.restored + S:
            self.lose(self.values, max(self.backed_up, self.restored), now)

    def lose(self, values: dict, since: int, now: int) -> None:
        """Drops three keys that were written well within that time."""
        keys = [key for key, (_, at) in values.items() if since + S // 2 < at < now - S // 2]
        for key in self.chance.sample(keys, min(3, len(keys))):
            del values[key]
