#!/usr/bin/env python3
"""With `writes_per_key = 1`, a store that loses all 10 s of its writes meets `max_loss = "3s"`."""

from groups import Groups, kill
from lab import Run, finish, isolate, outcome


class Loses(Groups):
    """Each start has no data."""

    def eventual_write(self, key, a):
        self.values[self.restarts(), key] = a["value"]
        return "done"

    def eventual_read(self, key, a):
        return {"value": self.values.get((self.restarts(), key))}

    eventual_settled_read = eventual_read


isolate()
model = '{ name = "eventual", converges_within = "1s", max_loss = "3s", writes_per_key = 1 }'
with Run(Loses, model=model, kinds="[]", faults=kill("n3", 10), seconds=13) as run:
    result = run.result()
finish(result.get("verdict") != "pass", f"the run gives {outcome(result)}")
