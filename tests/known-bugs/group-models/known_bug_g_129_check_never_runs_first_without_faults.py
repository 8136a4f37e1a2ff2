#!/usr/bin/env python3
"""In a plan with no faults a check first runs after the load, so a store that breaks it under load is only `invalid`.

The check fails once the store has had 5 s of load. The control has one pause, 2 s into the load."""

import json

from groups import FAILED, kill
from lab import Run, Store, finish, isolate, not_set_up, now, ok, outcome

isolate()
ASK = """exec 3<>/dev/tcp/{{ node.address }}/7000 && echo '{"e": "serve", "f": "status", "uid": "'$RANDOM$RANDOM'"}' >&3 && read -r line <&3 && [[ $line = *ok* ]]"""


class Diverges(Store):
    began = None

    def serve(self, m, node):
        self.began = self.began or now()
        return super().serve(m, node) if m["f"] != "status" else ok() if now() - self.began < 5e9 else FAILED


def attempt(faults):
    with Run(
        Diverges, kinds="[]", faults=faults, store=f'checks.hashes.run = ["/bin/bash", "-c", {json.dumps(ASK)}]'
    ) as run:
        result = run.result()
        print("control:" if faults else "no faults:", outcome(result))
        return result.get("verdict")


attempt(kill("n2", 2).replace("fault.kill", "fault.pause")) == "store-failure" or not_set_up(
    "the control is no store failure"
)
verdict = attempt("")
finish(verdict == "store-failure", f"a store that breaks its check under load gets {verdict}")
