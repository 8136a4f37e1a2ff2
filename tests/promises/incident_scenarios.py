"""Scenarios in which a run meets an incident, with a correct store and with a broken one. `scenarios.py` has the fields.

An incident lets a run pass that would once have been invalid, so most of these show the bug just where an incident
could hide it: right before it, during it, right after it, or in a key that only a final read looks at.

incidents  each disruption must be in the result's `incidents`, and the load must make up for it
segments   how many clusters the true log must show in a pass
"""

ARM = "arm"  # A step that lets the store show its bug.
FRESH_CLUSTER = "await-segment"  # A step that waits for the next segment's load.
NO_KILLS = ["partition"]  # So that any kill from the host is more than the plan tolerates.
QUEUE = dict(model="at-least-once-queue", keys=4, tester='final_reads_timeout = "5s"', blame="D35")
# Each list is read about once in a minute, so only its final read shows a lost append.
COLD_LISTS = dict(
    model="append", keys=3000, workload="mix = { append = 90, read = 10 }\nvary = false\ndistribution = 'uniform'"
)
LOCK = dict(refstore='{ name = "lock", ttl = "500ms" }', workers=40)
TTL = dict(refstore='{ name = "ttl", ttl = "2s", max_lateness = "250ms" }', workers=40)


def script(*steps: tuple[float, str], **case: object) -> dict:
    """Each step is the seconds since the last one, and a disruption. The first counts from the start of the load."""
    plant_at = "script" if any(step == ARM for _, step in steps) else "running"
    defaults = dict(style="script", seconds=12, faults=["partition", "kill"], plant_at=plant_at)
    return defaults | dict(steps=[("running", *step) for step in steps]) | case


def at_the_bug(bug: str, *disruptions: str, how: dict | None = None, **case: object) -> dict:
    defaults = dict(style="plant", seconds=10, faults=["partition", "kill"], disruptions=list(disruptions))
    return defaults | dict(how=dict(how or {}, bug=bug)) | case


def around(name: str, disruption: str, lasts: float, promise: str, **case: object) -> dict:
    """A correct store, and a stale read 1 s before the disruption or the first that is possible `lasts` after it."""
    stale = dict(case, how=dict(bug="stale"), survives="D107", catch="D107", expect="violation")
    return {
        name: script((3, disruption), **case, survives=promise, incidents=True),
        f"{name}-stale-before": script((3, ARM), (1, disruption), **stale),
        f"{name}-stale-after": script(
            (3, disruption), *[(0, FRESH_CLUSTER)] * ("segments" in case), (lasts, ARM), **stale
        ),
    }


FLEET = dict(mode="up", machines=8)
HARMFUL = dict(faults=NO_KILLS, segments=2)
LOST_HOST = dict(FLEET, **HARMFUL, spares=1)
TOO_LATE = dict(
    seconds=4,
    faults=["kill"],
    plant_at="starting",
    scripts='scheduler = "rounds"',
    store='ready.heal = "4s"\nmin_success = 0.01',
    workload="min_rate = 0",
    tester='final_reads_timeout = "4s"',
)
NIGHT = [
    *(f"kill {kind}" for kind in ("any-role", "driver", "checker", "adapter", "store", "init")),
    *(f"freeze {kind}" for kind in ("all-roles 5", "some-roles 3", "some-roles 9")),
]
FLEET_NIGHT = ["restart host", "restart tester", "suspend every-etcd 15", "suspend all-testers 12"]

CASES = {
    # The fleet's etcd is away.
    "etcd-away-10m": script((3, "suspend every-etcd 600"), **FLEET, rate=50, limit=900, survives="D101"),
    **around("etcd-away", "restart every-etcd 45", 48, "D101", **FLEET),
    "etcd-away-stale-during": script(
        (3, "suspend every-etcd 45"), (0.5, ARM), **FLEET, how=dict(bug="stale"), survives="D107", expect="violation"
    ),
    "etcd-away-crash": at_the_bug("crash", "suspend every-etcd 45", **FLEET, catch="D107"),
    "etcd-away-and-a-role": script(
        (3, "suspend every-etcd 40"), (5, "kill driver"), (1, "kill nemesis"), **FLEET, survives="D101"
    ),
    # The tester's processes freeze.
    **around("frozen", "freeze all-roles 8", 8, "D100"),
    "frozen-60s": script((3, "freeze all-roles 59"), survives="D100", incidents=True, how=dict(revisions=True)),
    "frozen-machines": script((3, "suspend all-testers 30"), **FLEET, survives="D100", incidents=True),
    "frozen-with-the-store": script((3, "freeze everything 20"), survives="D100", incidents=True),
    **{
        f"frozen-some{name}": script(
            (2, "freeze some-roles 5"),
            (9, "freeze some-roles 35"),
            (38, "freeze some-roles 12"),
            **case,
            seconds=55,
            survives="D100",
        )
        for name, case in [("", dict(how=dict(revisions=True))), ("-queue", QUEUE), ("-lock", LOCK)]
    },
    "frozen-lock": script((3, "freeze all-roles 8"), **LOCK, survives="D100"),
    "frozen-ttl": script((3, "freeze all-roles 8"), **TTL, survives="D100"),
    **{
        f"frozen-at-the-end{name}": dict(
            case,
            style="once",
            seconds=4,
            faults=["kill"],
            disruptions=["freeze all-roles 20"],
            at=["healing", "final reads", "final reads", "checking"],
            survives="D100",
        )
        for name, case in [("", {}), ("-queue", dict(QUEUE, late=4, how=dict(late=0.01, late_s=6)))]
    },
    "frozen-stale-during": script(
        (3, "freeze every-controller 20"), (1, ARM), how=dict(bug="stale"), survives="D107", expect="violation"
    ),
    **{
        f"frozen-at-{bug}": at_the_bug(bug, "freeze all-roles 8", catch="D107", delivers="D69 D107")
        for bug in ("stale", "corrupt", "crash")
    },
    "frozen-cold-loss": at_the_bug("lost", "freeze all-roles 8", **COLD_LISTS, catch="D107", survives="D107"),
    # The store misses its limit after every restart, and the tester is frozen for the first of those limits.
    "frozen-too-late": at_the_bug(
        "outage-stops", "freeze all-roles 8", how=dict(outage=dict(of="all", seconds=6)), **TOO_LATE, catch="D106"
    ),
    "frozen-with-a-gap": script((3, "freeze all-roles 8"), (2, "destroy frozen-recorders"), never_passes="P3 D107"),
    # The skew bound is wide for a while.
    **around("wide-skew", "freeze every-clock 8", 8, "D104"),
    "wide-skew-one-driver": script((3, "cut_from_clocks newest-driver 9"), survives="D104"),
    # The host kills a process. With kills in the plan that is tolerated, and with none the run needs a fresh cluster.
    **around("host-kills-adapter", "kill every-adapter", 0.5, "D102"),
    **{
        f"host-kills-{kind}-tolerated": script(
            (3, f"kill {kind}"), faults=["kill", "power-loss"], survives="D102", incidents=True
        )
        for kind in ("store", "init", "disk")
    },
    **around("host-kills-store", "kill store", 0.5, "D102", **HARMFUL),
    "host-kills-init": script((3, "kill init"), **HARMFUL, survives="D102", incidents=True),
    "host-kills-disk": script(
        (3, "kill disk"), **HARMFUL, store='persistence = "journal"', survives="D102", incidents=True
    ),
    "host-kills-twice": script((3, "kill store"), (12, "kill init"), **HARMFUL, seconds=20, survives="D102"),
    **{
        f"segment-{name}": script((3, "kill store"), **HARMFUL, **case, survives="D102")
        for name, case in dict(
            lists=COLD_LISTS,
            queue=QUEUE,
            fifo=dict(model="fifo-queue", keys=4, workload="audit_queues = 2000"),
            ahead=dict(tester='record_ahead = "60ms"', records="D95"),
            overdue=dict(adapter="patient", how=dict(overdue=0.05, drops=0)),
            lock=LOCK,
            transaction=dict(refstore='"transaction"', workers=40),
        ).items()
    },
    "segment-disrupted": script((3, "kill store"), (0.5, "kill any-role"), **HARMFUL, **COLD_LISTS, survives="D102"),
    # A loss in the old cluster that only its last reads can show.
    **{
        f"segment-hides-{name}": script(
            (3, ARM), (0.5, "kill store"), *more, **HARMFUL, **case, how=dict(bug="lost", drops=0), catch="D108"
        )
        for name, case, *more in [
            ("append", COLD_LISTS),
            ("message", QUEUE),
            ("append-from-controller", COLD_LISTS, (0.7, "kill leading-controller")),
            ("append-from-driver", COLD_LISTS, (0.7, "kill every-driver")),
            ("append-from-checker", COLD_LISTS, (0.7, "kill checker")),
        ]
    },
    "segment-hides-stale": script((3, "kill store"), (0, ARM), **HARMFUL, how=dict(bug="stale"), catch="D107"),
    # The store is late, and is not blamed, since no nemesis watches it. The host's kill comes long after.
    "segment-hides-late-recovery": script(
        (0, ARM),
        (1, "freeze_successors nemesis"),
        (12, "disarm"),
        (6, "kill store"),
        **HARMFUL,
        seconds=25,
        how=dict(bug="stops"),
        store='ready.heal = "3s"\nmin_success = 0.01',
    ),
    "segment-hides-crash": at_the_bug("crash", "kill init", faults=NO_KILLS, catch="D107"),
    "segment-hides-hang": script(
        (2, ARM), (7, "kill store"), (3, "disarm"), **HARMFUL, how=dict(bug="shard-stops"), store='ready.heal = "4s"'
    ),
    "segment-without-survivors": script(
        (3, "kill every-store"), faults=NO_KILLS, how=dict(in_memory=True), only_verdict=True, never_passes="D108"
    ),
    # A store's machine is lost for good, or comes back with nothing.
    **around("host-lost", "lose host", 0.5, "D103", **LOST_HOST),
    "host-reimaged": script((3, "reimage host 5"), **LOST_HOST, survives="D103", incidents=True),
    "host-rebooted": script((3, "restart host 5"), **LOST_HOST, survives="D103", incidents=True),
    # Deaths that look like the host's doing, and are the store's own or its reply's.
    **{
        f"dies-by-{cause}": at_the_bug("crash", how=dict(dies_by=cause), catch="D109")
        for cause in ("sigkill", "watchdog", "137")
    },
    **{
        f"adapter-{how}": at_the_bug("corrupt", adapter=how, never_passes="D41 D109")
        for how in ("kills-itself", "killed-by-watchdog")
    },
    # A replaced checker starts from what its predecessor saved.
    "new-checker-stale": script(
        (25, "kill every-checker"), (0, ARM), seconds=35, how=dict(bug="stale", age_s=15), survives="D111"
    ),
    "new-checker-late-writes": script(
        (14, "kill every-checker"),
        (14, "kill every-checker"),
        seconds=40,
        how=dict(lands_late=0.01, late_s=16),
        survives="D111",
    ),
    **{
        f"new-checker-{name}": script(
            (2, ARM), (23, "kill every-checker"), **case, seconds=30, how=dict(bug=bug, drops=0), survives="D111"
        )
        for name, bug, case in [("forgets", "stale", {}), ("lists", "lost", COLD_LISTS), ("queue", "lost", QUEUE)]
    },
    "checkpoints-after-driver-loss": script((3, "kill driver"), (35, "kill checker"), seconds=50, survives="D53 D111"),
    # One incident after another, for long enough that they meet checkpoints and each other's remains.
    **{
        f"night{name}": dict(seconds=120, disruptions=NIGHT, survives="D100 D102") | case
        for name, case in {
            "": dict(how=dict(revisions=True)),
            "-queue": QUEUE,
            "-lists": dict(model="append", faults=["partition", "pause"]),
            "-fleet": dict(FLEET, spares=1, disruptions=NIGHT + FLEET_NIGHT),
            "-sharded": dict(refstore='"register"', nodes=9, rate=400, workers=60, keys=200, faults="all"),
            "-transaction": dict(refstore='"transaction"', workers=40, faults="all"),
        }.items()
    },
    # No controller is left.
    "headless-stale": script((3, ARM), (2, "kill every-controller"), how=dict(bug="stale"), decides="D110"),
}
