"""The nodes had the links that the plan gave them, throughout the run."""

from typing import Any

from truth import MS


def check(run: Any) -> None:
    if "delay" in run.case and run.passed:
        regions_were_apart(run)


def regions_were_apart(run: Any) -> None:
    """From each cluster's first request to its last."""
    founded, sent = run.log["segments"], sorted(r["t"] for r in run.requests)
    loads = [[t for t in sent if since < t < until] for since, until in zip(founded, [*founded[1:], sent[-1] + 1])]
    for each in run.log["incarnations"]:
        for peer, left, arrived in (heard for beat in each["beats"] for heard in beat["heard"]):
            if (peer == "n1") != (each["node"] == "n1") and any(load[0] < left < load[-1] for load in loads if load):
                took = (arrived - left) / MS
                run.score("D114", took >= run.case["delay"], f"{peer} reached {each['node']} in {took:.1f} ms")
