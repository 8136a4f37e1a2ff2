"""The nodes had the clocks and the links that the plan gave them, throughout the run."""

from typing import Any

from truth import MS, S


def check(run: Any) -> None:
    if "speed" in run.case:
        clocks_ran_at_speed(run)
        leads, has_bug = run.result["leads"], bool(run.log["plants"])
        run.score("D113", run.result["verdict"] == "invalid", f"a run at speed is {run.result['verdict']}")
        run.score("D113", bool(leads) == has_bug, f"planted: {run.log['plants']}; leads: {str(leads)[:300]}")
    if "delay" in run.case and run.passed:
        regions_were_apart(run)


def clocks_ran_at_speed(run: Any) -> None:
    """Each clock is compared with the true time at which its reading arrived, which can only be late."""
    for node in {each["node"] for each in run.log["incarnations"]}:
        beats = [beat for each in run.log["incarnations"] if each["node"] == node for beat in each["beats"]]
        for index, name in enumerate(["wall", "monotonic"]):
            readings = [beat["clocks"][index] for beat in beats]
            error = readings[-1] - readings[0] - run.case["speed"] * (beats[-1]["at"] - beats[0]["at"])
            run.score("D112", abs(error) < 2 * S, f"{node}'s {name} clock ended {error / S:.1f} s off its speed")
            run.score("D112", readings == sorted(readings), f"{node}'s {name} clock went back", len(readings))


def regions_were_apart(run: Any) -> None:
    """From each cluster's first request to its last."""
    founded, sent = run.log["segments"], sorted(r["t"] for r in run.requests)
    loads = [[t for t in sent if since < t < until] for since, until in zip(founded, [*founded[1:], sent[-1] + 1])]
    for each in run.log["incarnations"]:
        for peer, left, arrived in (heard for beat in each["beats"] for heard in beat["heard"]):
            if (peer == "n1") != (each["node"] == "n1") and any(load[0] < left < load[-1] for load in loads if load):
                took = (arrived - left) / MS
                run.score("D114", took >= run.case["delay"], f"{peer} reached {each['node']} in {took:.1f} ms")
