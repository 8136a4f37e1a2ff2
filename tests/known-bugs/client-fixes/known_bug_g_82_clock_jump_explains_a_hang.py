#!/usr/bin/env python3
"""n1 returns a damaged value at once, and the adapter's client hangs at it. That is `invalid` unless a fault explains the
wait (Q151, Q33). The only fault is a jump of its own wall clock, during which n1 answers every other request. In the case the jump lasts 8 s,
and in the control 2 s."""

import lab

lab.isolate()
lab.ADAPTER = lab.ADAPTER.replace(
    '    tell(e="answer"', '    await asyncio.sleep(3600 * ("<" in str(answer.get("value"))))\n    tell(e="answer"'
)
JUMP = '[[faults.scripts]]\nname = "jump"\nstart = "2s"\nsteps = [{ at = "0s", until = "%ds", fault.clock-jump = { nodes = "n1", by = "1s" } }]'


class Corrupts(lab.Store):
    planted = False

    def serve(self, m, node):
        answer = super().serve(m, node)
        has_jumped = any(life["beats"][-1]["wall"] > 5e8 for life in self.run.lives if life["beats"])
        if has_jumped and node == "n1" and answer.get("value") and not self.planted:
            self.planted = True
            return lab.ok(value=answer["value"][:-2] + "<>")
        return answer


def trial(seconds):
    with lab.Run(Corrupts, seconds=16, kinds="[]", faults=JUMP % seconds) as run:
        result = run.result()
        run.stores[0].planted or lab.not_set_up(lab.outcome(result))
        print(f"a jump of {seconds} s: {lab.outcome(result)}")
        return result["verdict"]


if trial(2) != "invalid":
    lab.not_set_up("the control is not invalid")
verdict = trial(8)
lab.finish(
    verdict != "pass",
    f"the client hung at a damaged value from n1 while its own clock was wrong, and the verdict is {verdict}",
)
