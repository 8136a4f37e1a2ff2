#!/usr/bin/env python3
"""The banner of `report.html` says that a store "crashed by itself, or did not serve again" when it only missed a latency limit.

JUnit likewise fails "the store neither crashed nor stayed down". The run has no fault and no exit.
Control: with a limit of 900 ms the run passes, and the page has no such sentence.
"""

from rig import control, finish, not_set_up, refstore, run, summary, workload


def within(limit):
    return run(refstore() + f'objectives.latency = "{limit}"\n' + workload('"register"', rate=600, seconds=4))


def says_crashed(result):
    return "The store crashed by itself" in (result["folder"] / "report.html").read_text()


if says_crashed(control(within("900ms"), "pass")):
    not_set_up("the control's page has the sentence")
case = within("1ms")
if [failure["kind"] for failure in case.get("store_failures", [])] != ["latency"]:
    not_set_up(summary(case))
finish(
    not says_crashed(case),
    f"the only failure is `latency`, and the page says that the store crashed: {says_crashed(case)}",
)
