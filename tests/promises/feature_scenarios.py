"""Scenarios of regions, large stores, latency, restores and hunts. `scenarios.py` has the fields.

delay   the milliseconds by which the plan delays each packet between n1 and the other nodes
hunt    the function of `hunts.py` that takes the place of the run
"""

from incident_scenarios import FRESH_CLUSTER, HARMFUL, TOO_LATE, at_the_bug, script

REGIONS = dict(
    delay=40,
    scripts='[network]\nregions.us.nodes = "n1"\nregions.eu.nodes = "n2 n3"\nbetween_regions = { delay = "40ms" }',
)
# Above 32 nodes the probes sample pairs.
LARGE = dict(nodes=34, rate=200, workers=70, store='env.BEAT_MS = "120"')
LATENCY = dict(store='objectives = { latency = "50ms", percentile = 95 }', scripts='quiet = "1s"')
QUICK = dict(drops=0, slow=0)
RECOVERY = dict(TOO_LATE, seconds=8, store='objectives.recovery = "2s"\nmin_success = 0.01')
EVENTUAL = dict(model_table='{ name = "eventual", max_staleness = "0s", converges_within = "500ms" }', keys=2000)
COMMAND = '["/usr/bin/python3", "-SE", "/files/check_command.py", "{}"]'
BACKUPS = f"""actions.backup = {{ inside = true, run = {COMMAND.format("backup")} }}
actions.restore.run = {COMMAND.format("restore")}"""
STEPS = dict(
    backup='action = { name = "backup", nodes = "n1" }',
    restore='action = { name = "restore", nodes = "all" }',
    kill='kill = "n2"',
)


def in_turn(names: str, **case: object) -> dict:
    """A plan with only these faults, 3 s apart, and keys of which the load reads few again."""
    scripts = "".join(
        f'[[faults.scripts]]\nname = "{name}"\nstart = "{3 * place}s"\n'
        f'steps = [{{ at = "0s", until = "500ms", fault.{STEPS[name]} }}]\n'
        for place, name in enumerate(names.split(), 1)
    )
    cold = "vary = false\ndistribution = 'uniform'"
    return script(**EVENTUAL, store=BACKUPS, faults=[], scripts=scripts, workload=cold) | case


RESTORES = dict(EVENTUAL, store=BACKUPS, faults=["action", "kill"], seconds=25, survives="D120")
CASES = {
    "regions": script(
        (3, "kill nemesis"),
        (5, "freeze all-roles 5"),
        **REGIONS,
        seconds=16,
        faults=["partition", "kill", "power-loss", "delay", "link-hold"],
        survives="D114",
    ),
    "regions-fleet": script((3, "restart host 2"), **REGIONS, mode="up", survives="D114"),
    "regions-new-node": script((3, "kill init"), **REGIONS, faults=["kill", "power-loss"], survives="D114"),
    "regions-segment": script((3, "kill store"), **REGIONS, **HARMFUL, survives="D114"),
    "regions-undone": script((3, "undo_partitions command"), **REGIONS, faults=["kill"], never_passes="D114"),
    "large": script((5, "kill nemesis"), **LARGE, faults=["partition", "client-cut", "kill"], survives="D115"),
    "large-undone": script((0, "undo_partitions command"), **LARGE, faults=["partition"], never_passes="P7 D115"),
    "large-undone-at-times": script((0, "undo_some_partitions command"), **LARGE, faults=["partition"]),
    "large-crash": at_the_bug("crash", **LARGE, survives="D31"),
    "latency": script(**LATENCY, how=QUICK, survives="D123"),
    "latency-missed": script(**LATENCY, how=dict(QUICK, takes_ms=60), misses="D123"),
    # The store is slow only on its first cluster, which has most of the load.
    "latency-missed-segment": script(
        (26, "kill store"),
        (0, FRESH_CLUSTER),
        (0, "cure"),
        **LATENCY,
        **HARMFUL,
        seconds=30,
        how=dict(QUICK, takes_ms=60),
        misses="D123",
    ),
    **{
        f"latency-{kind}s-stutter": script((0, f"stutter every-{kind} 12"), **LATENCY, how=QUICK, blame="D123")
        for kind in ("driver", "adapter")
    },
    "recovery-missed": script(**RECOVERY, how=dict(outage=dict(of="all", seconds=2.6)), misses="D123"),
    "recovery-frozen": script(
        *[(3.1, "freeze every-driver 2")] * 3, **RECOVERY, how=dict(outage=dict(of="all", seconds=1)), blame="D123"
    ),
    "restore": in_turn("backup restore kill", survives="D120"),
    "restore-nemesis": dict(RESTORES, disruptions=["kill nemesis", "kill nemesis", "freeze all-roles 5"]),
    "restore-fleet": script((6, "restart host 2"), **RESTORES, mode="up"),
    "restore-segment": script((6, "kill store"), **RESTORES | dict(faults=["action"])),
    "restore-partial": in_turn("backup restore", how=dict(flaw="partial-backup"), loses="D120"),
    "restore-then-loss": in_turn("backup restore kill", how=dict(flaw="loses-at-kills"), loses="D120"),
    "restore-hides-loss": in_turn("backup kill restore", how=dict(flaw="loses-at-kills"), loses="D120"),
    "repair-hides-crash": at_the_bug(
        "crash", store='repair = ["true"]\ntolerates = { damaged_disks = 1, repairs = true }', catch="D121"
    ),
    # One group can't be read from a restart until the next, for twice the limit, and the load seldom asks for it.
    "group-hangs": script(
        **EVENTUAL,
        faults=["kill"],
        seconds=25,
        scripts='scheduler = "rounds"\nquiet = "9s"',
        store='ready.heal = "4s"',
        workload="vary = false\ndistribution = 'uniform'",
        how=dict(flaw="hangs"),
        misses="D88",
    ),
    **{
        "hunt-" + name.replace("_", "-"): dict(mode="up", machines=5, hunt=name)
        for name in "survives keeps_its_finding loses_a_failed_run loses_every_run gives_way hears_a_lost_hunter".split()
    },
}
