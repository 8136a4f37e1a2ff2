"""D42: a second checker for each group model, written from the model's page and nothing else.

Each module makes short histories of a store that lies now and then, and judges them by the page's rules, or by brute force.
`faultline check` must give each history the same verdict.
"""

import collections
import json

from rig import FAULTLINE, tool

from . import linearizable, lock, log, own, revisions, timed, transaction, watch, weak_reads

HISTORIES = 2000


def check(folder, score, random):
    for model in (lock, log, revisions, transaction, watch, weak_reads, own, linearizable, timed):
        for settings in model.SETTINGS:
            histories = {f"k{n}": model.history(random, settings) for n in range(HISTORIES)}
            write(f"{folder}/model.jsonl", settings, histories)
            checked = tool(FAULTLINE, "--json", "check", f"{folder}/model.jsonl", *getattr(model, "FLAGS", []))
            if not score("D42", checked.returncode in (0, 1, 3, 5), f"{settings}: {checked.stdout}{checked.stderr}"):
                continue
            result = json.loads(checked.stdout)
            verdicts = {each["key"]: "unknown" for each in result["unknown_keys"]}
            verdicts |= {each["key"]: "illegal" for each in result["violations"]}
            for key, ops in histories.items():
                ours, theirs = "legal" if model.is_legal(ops, settings) else "illegal", verdicts.get(key, "legal")
                promise = {own: "D78", linearizable: "D92", timed: "D93"}.get(model, "D42")
                score(promise, ours == theirs, f"{settings}: {ours} by its page, and {theirs}: {json.dumps(ops)}")
            share = result["keys"]["violated"] / HISTORIES
            score("forged", 0.1 < share < 0.9, f"{settings}: {share:.0%} of the histories are illegal")


def write(path, settings, histories):
    issued = collections.Counter()
    with open(path, "w") as file:
        print(json.dumps({"faultline": 1, "model": settings}), file=file)
        for key, ops in histories.items():
            for op in ops:
                print(json.dumps(dict(op, key=key, seq=issued[op["worker"]])), file=file)
                issued[op["worker"]] += 1
        print(json.dumps({"issued": issued}), file=file)
