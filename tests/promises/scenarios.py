"""What each scenario runs, what its store does wrong, and how the tester is disrupted.

A scenario's seed comes from its place in the list, so add new ones at the end.

how           the store's legal behaviour, and the `bug` that it shows once, in the phase `plant_at`: see `truth.py`
disruptions   what may be done: "HOW KIND [SECONDS]", with HOW a method of `rig.Rig` and KIND one of `Saboteur.victims`
style         single: one disruption at a time, with time to recover. double: two at once, again and again.
              once: one, at a drawn moment of the phase `at`. plant: one, as the bug shows. script: the `steps`
survives      the promise that the verdict is still the right one. Without it, the verdict need only not be wrong
never_passes  the promise that a pass would break. One of the result's reasons must then have the words `reason`
limits        for some kinds of fault, the most nodes that may have them at once
decides       the promise that every key is decided, by the run or by `faultline check`, although there is no pass
loses         the promise that a pass would break, since the store has a `flaw` of `backups.py`
misses        the promise that a pass would break, since the store is slower than its plan allows
spares        how many of the fleet's machines the plan leaves free
before        a shell command that each start of the reference store begins with
expect        the right verdict, where the bug's name does not give it. The bug must then show
delivers      the promise that a pass would break, once the adapter has passed the planted reply on
blame, catch, orders, records
              more promises for which the checks of blame, of a planted bug, of order and of the record count
"""

import feature_scenarios
import incident_scenarios
from rig import ROLES


def each(hows, kinds):
    return [f"{how} {kind}" for how in hows.split() for kind in kinds]


PROCESSES = each("kill pause pause_3s freeze cut", ROLES) + each("wipe destroy rollback garble", ["recorder"])
ADAPTERS = each("kill pause freeze", ["adapter"])
MACHINES = each("restart restart_agent reimage revert suspend pause_machine hang", ["tester"]) + each(
    "restart suspend pause_machine", ["etcd"]
)
CABLES = each("unplug flap", ["tester", "tester", "etcd"])
HOSTS = each("restart restart_agent suspend pause_machine hang", ["host"])
FAULTS = ["partition", "kill", "pause", "client-cut", "clock-jump", "power-loss"]
BASE = dict(
    mode="local",
    model="register",
    faults=FAULTS,
    seconds=30,
    rate=300,
    workers=20,
    keys=20,
    nodes=3,
    machines=9,
    spares=0,
    adapter="honest",
    how={},
    limits={},
    before="",
    store="",
    workload="",
    tester="",
    scripts="",
    style="single",
    disruptions=[],
)
BEHAVIOUR = dict(drops=0.005, fails=0.01, slow=0.02)
SHORT = dict(seconds=4, faults=["kill"], style="once")
SCRIPT = dict(faults=["partition"], style="script", steps=[])
END = ["healing", "final reads", "checking", "checking"]  # Saving is the last part of checking.
QUEUE = dict(model="at-least-once-queue", keys=4)
FIFO = dict(model="fifo-queue", keys=4, workload="audit_queues = 2000")
HOT_KEY = dict(seconds=12, rate=600, workers=200, keys=1, faults=["partition"], workload="vary = false", survives="P8")
UNREADABLE = dict(
    SHORT,
    style="plant",
    how=dict(bug="final-read-stops"),
    store='ready.heal = "4s"',
    tester='final_reads_timeout = "4s"',
    expect="store-failure",
    survives="D53",
)
# The store is out for a while after each restart. Its faults are single kills, so each restart begins its limit of 4 s.
OUTAGE = dict(
    SHORT,
    seconds=10,
    plant_at="starting",
    scripts='scheduler = "rounds"',
    store='ready.heal = "4s"\nmin_success = 0.01',
    workload="min_rate = 0",
    tester='final_reads_timeout = "4s"',
)
OUTAGES = {
    "refuses": dict(of="all"),
    "hangs": dict(of="all", hangs=True),
    "reads": dict(of="reads"),
    "node": dict(of="node", hangs=True),
    "shard": dict(of="shard"),
}
WATCHERS = each("kill freeze pause_3s", ["nemesis", "driver", "leading-controller", "recorder", "checker"])
SKEWED = 'clock_error = { offset = "50ms", drift_ppm = 200 }'
CHECK = 'checks.hashes.run = ["/usr/bin/python3", "-SE", "/files/check_command.py"]'
SETTLING_CHECK = CHECK + '\nchecks.hashes.settle = "2s"'
AHEAD = dict(tester='record_ahead = "60ms"', records="D95")
RECORDING = each("kill pause freeze cut", ["driver", "driver", "recorder"]) + each("kill freeze", ["clock"])
# From 128 workers, a driver gives an operation its worker only once its start is durable.
LARGE_DRIVERS = dict(
    workers=300, rate=600, seconds=20, tester="drivers = 2", disruptions=RECORDING, records="D144", survives="D53"
)
# Without the flag, a load as short as this leaves every overdue message to the last drain.
EARLY_DRAIN = dict(QUEUE, flags=["--fail-fast"], tester='final_reads_timeout = "10s"', blame="D35 D96")
SHARDED = dict(refstore='"register"', nodes=9, seconds=25, rate=400, workers=60, keys=200, scripts='absence = "3s"')
# For 12 s from its first restart, each start of this node hangs until the node is killed.
N5_HANGS = """if [ {{ node.name }} = n5 ]; then
    [ -e /data/ran ] && mkdir /data/hung; touch /data/ran
    [ -e /data/hung ] && [ $(($(date +%s) - $(date -r /data/hung +%s))) -lt 12 ] && exec sleep 1000
fi"""

KILL_THEN_WIPE = """
[[faults.scripts]]
name = "a kill, and then a wipe"
steps = [
    { at = "0ms", until = "300ms", fault.kill = "n1" },
    { at = "3s", until = "3500ms", fault.wipe = "n1" },
]
"""
PAUSE_OF_N2 = """
[[faults.scripts]]
name = "a pause of n2"
steps = [{ at = "0ms", until = "700ms", fault.pause = "n2" }]
"""
CUT_AT_A_SYNC = """
[[faults.scripts]]
name = "a partition at a sync"
repeat = true
events.synced = { on.node = { nodes = "all", matches = ["*sync*"], hold = true }, within = "2s" }
steps = [{ at = "synced", until = "synced + 500ms", fault.partition = [{ from = "synced.node", to = "rest" }] }]
"""
KNOWN_STALE_READS = "".join(
    f'[[known_failures]]\nsignature = "register/{anomaly}"\nnote = "known"\n'
    for anomaly in ("stale-read", "lost-write")
)

CASES = {
    "calm": dict(seconds=8, how=dict(revisions=True), survives="P12", forge=True, tamper=True, again=True),
    "calm-stale": dict(seconds=8, how=dict(bug="stale"), survives="P11", forge=True, tamper=True),
    "calm-corrupt": dict(SHORT, how=dict(bug="corrupt"), survives="P11"),
    "calm-last-crash": dict(SHORT, how=dict(bug="last-crash"), plant_at="final reads", survives="D31"),
    # One loss at a time.
    "roles": dict(disruptions=PROCESSES, how=dict(revisions=True), survives="D53"),
    "roles-lists": dict(disruptions=PROCESSES, model="append", survives="D53"),
    "roles-fifo": dict(FIFO, disruptions=PROCESSES, survives="D53"),
    "roles-queue": dict(QUEUE, disruptions=PROCESSES, survives="D53", blame="D35"),
    "roles-skewed": dict(
        disruptions=each("kill pause freeze", ["clock", "driver"]),
        how=dict(revisions=True),
        survives="D53",
        tester='clock_error = { offset = "50ms", drift_ppm = 200 }',
        orders="P9",
        blame="P9",
    ),
    "roles-drifting": dict(
        disruptions=each("kill pause freeze", ["clock", "driver"]),
        how=dict(revisions=True),
        seconds=22,
        tester='clock_error = { offset = "50ms", drift_ppm = 50000 }',
        orders="D17",
        blame="D17",
    ),
    "nemesis": dict(disruptions=each("kill kill freeze cut", ["nemesis"]), survives="D53"),
    "adapters": dict(disruptions=ADAPTERS, survives="D41"),
    "hot-key": dict(HOT_KEY, how=dict(drops_hot=0.25)),
    "hot-key-stale": dict(HOT_KEY, how=dict(drops_hot=0.25, bug="stale"), plant_at="final reads"),
    "start": dict(SHORT, disruptions=PROCESSES, at=["starting"], survives="D53"),
    "end": dict(SHORT, disruptions=PROCESSES, at=END, survives="D53"),
    "end-stale": dict(SHORT, disruptions=PROCESSES, at=END, how=dict(bug="stale"), survives="D53"),
    "end-fifo": dict(SHORT, **FIFO, disruptions=PROCESSES, at=END, survives="D53"),
    "end-queue": dict(SHORT, **QUEUE, disruptions=PROCESSES, at=["final reads"], late=6, survives="D53", blame="D35"),
    # A planted bug, and a disruption at just that moment.
    **{
        f"plant-{name}": dict(SHORT, style="plant", seconds=6, disruptions=PROCESSES, survives="D53", **case)
        for name, case in {
            "stale": dict(how=dict(bug="stale")),
            "lost": dict(how=dict(bug="lost")),
            "corrupt": dict(how=dict(bug="corrupt")),
            "list": dict(model="append", how=dict(bug="lost")),
            "fifo": dict(FIFO, how=dict(bug="lost"), catch="D33"),
            "queue": dict(QUEUE, how=dict(bug="lost"), catch="D33"),
            "crash": dict(how=dict(bug="crash")),
        }.items()
    },
    "plant-last-crash": dict(
        SHORT,
        style="plant",
        disruptions=each("kill freeze cut", ["nemesis"]),
        how=dict(bug="last-crash"),
        plant_at="final reads",
        survives="D53",
    ),
    **{
        f"plant-{bug}": dict(
            SHORT,
            style="plant",
            seconds=6,
            disruptions=each("kill freeze", ["nemesis", "driver", "controller"]),
            how=dict(bug=bug),
            store='ready.heal = "4s"',
            tester='final_reads_timeout = "4s"',
        )
        for bug in ("stops", "node-stops", "shard-stops")
    },
    "refuses-cas": dict(SHORT, how=dict(refuses=["cas"]), never_passes="D25"),
    "no-memory": dict(SHORT, tester='key_memory = "1 B"', model="append", survives=None, undecided=True),
    # Two at once, and worse.
    "double": dict(disruptions=PROCESSES + ADAPTERS, style="double", how=dict(revisions=True)),
    "double-stale": dict(disruptions=PROCESSES, style="double", seconds=15, how=dict(bug="stale")),
    "double-queue": dict(QUEUE, disruptions=PROCESSES + ADAPTERS, style="double", seconds=15, blame="D35"),
    "double-fifo": dict(FIFO, disruptions=PROCESSES + ADAPTERS, style="double", seconds=15),
    "all-of-a-role": dict(
        SHORT,
        seconds=8,
        disruptions=each("kill freeze", [f"every-{role}" for role in ROLES]),
        at=["running"] * 3 + END,
        late=6,
    ),
    "no-recorders": dict(
        SHORT, seconds=10, disruptions=["pause_25s every-recorder"], at=["running"], late=5, records="D8"
    ),
    "no-record": dict(
        SHORT, seconds=8, disruptions=["destroy every-recorder"], at=["running"], late=5, never_passes="P3 P10"
    ),
    "sandbox": dict(
        SHORT,
        seconds=8,
        faults=["kill", "power-loss"],
        at=["running"] * 3 + END,
        late=6,
        disruptions=each("kill pause freeze", ["agent", "init", "disk"]),
    ),
    "interrupt": dict(
        SHORT,
        seconds=8,
        disruptions=["sigint command", "sigterm command"],
        at=["running"],
        late=5,
        never_passes="D38",
    ),
    "kill-command": dict(SHORT, disruptions=["kill command"], at=["starting", "running", "running"] + END, late=3),
    # Fleets.
    "up-roles": dict(mode="up", disruptions=PROCESSES, how=dict(revisions=True), survives="D53"),
    "up-machines": dict(
        mode="up", disruptions=MACHINES, seconds=45, how=dict(revisions=True), survives="D56", again=True
    ),
    "up-queue": dict(QUEUE, mode="up", disruptions=MACHINES, seconds=30, survives="D56", blame="D35"),
    "up-end": dict(SHORT, mode="up", disruptions=MACHINES, at=END, how=dict(bug="stale"), survives="D56"),
    "up-start": dict(SHORT, mode="up", disruptions=MACHINES, at=["starting"], survives="D56"),
    "up-hosts": dict(mode="up", disruptions=HOSTS, survives="D57"),
    "up-hosts-wiped": dict(
        SHORT, mode="up", seconds=8, disruptions=each("reimage revert", ["host"]), at=["running"], late=5
    ),
    "up-plant-crash": dict(
        SHORT, mode="up", style="plant", seconds=6, disruptions=["restart_agent crashed"], how=dict(bug="crash")
    ),
    "up-double": dict(mode="up", disruptions=MACHINES + PROCESSES[:6] + HOSTS, style="double", how=dict(bug="stale")),
    "up-attach": dict(
        SHORT, mode="up", disruptions=["attach command"], at=["running"] + END, late=3, survives="D60", archive=True
    ),
    "up-headless": dict(
        SHORT,
        mode="up",
        seconds=8,
        disruptions=["kill every-controller"],
        at=["running"],
        late=5,
        again=True,
        gathers=True,
    ),
    "lan-cables": dict(mode="lan", disruptions=CABLES, seconds=45, how=dict(revisions=True), survives="D56"),
    "lan-queue": dict(QUEUE, mode="lan", disruptions=CABLES + MACHINES, seconds=30, survives="D56", blame="D35"),
    "lan-end": dict(SHORT, mode="lan", disruptions=CABLES, at=END, how=dict(bug="stale"), survives="D56"),
    "lan-hosts": dict(mode="lan", disruptions=each("unplug flap", ["host"]), survives="D57"),
    "lan-double": dict(mode="lan", disruptions=CABLES + MACHINES + each("unplug", ["host"]), style="double"),
    # Correct stores that are easy to blame, and a loss that is easy to excuse.
    "queue-short-polls": dict(
        SHORT,
        model="at-least-once-queue",
        keys=20,
        how=dict(partitions=32, drops=0),
        workload="mix = { enqueue = 10, dequeue = 90 }",
        blame="D35",
    ),
    "queue-late": dict(SHORT, **QUEUE, how=dict(late=0.01, late_s=20), blame="D35"),
    "fifo-excused": dict(SHORT, **FIFO, how=dict(bug="lost-shared", drops=0.02)),
    "foreign-kill": dict(SHORT, faults=["partition"], disruptions=["kill store"], at=["running"], late=2),
    # A part of the tester stands still for longer than the store is given to recover.
    **{
        f"stall-{kind}": dict(
            SHORT,
            seconds=6,
            faults=["partition", "kill", "power-loss"],
            store='ready.heal = "8s"',
            disruptions=[f"pause_25s {kind}"],
            at=["running"],
            late=4,
        )
        for kind in (
            "disk",
            "init",
            "agent",
            "every-adapter",
            "every-driver",
            "every-clock",
            "every-nemesis",
            "command",
            "everything",
        )
    },
    "lan-mute": dict(
        SHORT,
        mode="lan",
        seconds=8,
        store='ready.heal = "8s"',
        disruptions=each("mute", ["tester", "host"]),
        at=["running"] * 3 + END,
        late=5,
    ),
    "nemesis-all-kinds": dict(
        faults="all",
        seconds=25,
        store="tolerates.damaged_disks = 1",
        tolerates=1,
        disruptions=each("kill kill pause_3s", ["nemesis"]),
        survives="D53",
    ),
    **{
        f"{when}-{name}": dict(
            SHORT,
            refstore=model,
            seconds=10,
            workers=40,
            faults=["kill", "partition"],
            survives="D53",
            late=late,
            at=at,
            disruptions=each(
                "kill freeze", ["driver", "driver", "driver", "checker", "controller", "clock", "recorder"]
            ),
        )
        for when, at, late in [("group", ["running"], 10), ("group-end", END[:3], 0)]
        for name, model in {
            "lock": '{ name = "lock", ttl = "500ms" }',
            "watch": '"watch"',
            "weak-reads": '"weak-reads"',
            "transaction": '"transaction"',
            "log": '{ name = "log", consumer_groups = 1, transactions = true, messages_per_key = 2000 }',
        }.items()
    },
    "up-three-testers": dict(
        mode="up",
        machines=6,
        seconds=45,
        faults=["partition"],
        survives="D53 D56",
        disruptions=each("kill", ["recorder", "recorder", "controller", "clock"]) + ["restart tester"],
    ),
    # Reproductions of bugs, and their controls. A step is a phase, the seconds after the last step, and a disruption.
    "unwatched-crash": dict(
        SCRIPT,
        seconds=4,
        how=dict(bug="last-crash"),
        plant_at="final reads",
        steps=[("final reads", 0, "pause_25s nemesis")],
    ),
    **{
        name: dict(
            SCRIPT,
            mode="up",
            machines=6,
            seconds=pause + 14,
            limit=100,
            survives="D53",
            steps=[("running", 2, "kill recorder"), ("running", pause, "kill lone-recorder")],
        )
        for name, pause in [("crowded-recorders", 6), ("crowded-recorders-control", 24)]
    },
    **{
        name: dict(
            SCRIPT,
            mode="up",
            machines=6,
            seconds=pause + 34,
            limit=100,
            survives="D56 P2",
            steps=[
                ("running", 2, "kill newest-controller"),
                ("running", pause, "kill newest-controller"),
                ("running", 24, "restart home-controller"),
            ],
        )
        for name, pause in [("crowded-controllers", 6), ("crowded-controllers-control", 24)]
    },
    "starved": dict(SCRIPT, seconds=30, steps=[("running", 0, "starve every-driver")]),
    "starved-forgotten": dict(
        SCRIPT,
        seconds=30,
        steps=[
            ("running", 0, "starve every-driver"),
            ("running", 25.5, "kill every-driver"),
            ("running", 2, "kill leading-controller"),
        ],
    ),
    "frozen-recorders": dict(SCRIPT, seconds=10, steps=[("running", 3, "freeze every-recorder")]),
    **{
        name: dict(
            SCRIPT,
            seconds=15,
            rate=800,
            keys=1,
            faults=[],
            workload="vary = false",
            wobble=period,
            blame="P9",
            how=dict(drops=0, slow=0),
        )
        for name, period in [("clock-wobbles", 2930), ("clock-wobbles-control", 0)]
    },
    **{
        f"read-only{name}": dict(
            SHORT,
            style="plant",
            faults=["disk-error"],
            store='env.TURNS_READ_ONLY = "1"\nready.heal = "8s"',
            disruptions=disruptions,
            tester='final_reads_timeout = "5s"',
            survives="D53",
        )
        for name, disruptions in [("", ["kill nemesis"]), ("-control", [])]
    },
    **{
        f"removed{name}": dict(
            SHORT,
            style="plant",
            faults=["action"],
            store="actions = { remove-member = {}, add-member = {} }",
            disruptions=disruptions,
            only_verdict=True,
            survives="D53",
        )
        for name, disruptions in [("", ["kill nemesis"]), ("-control", [])]
    },
    "queue-late-control": dict(SHORT, **QUEUE, how=dict(late=0.01, late_s=1), blame="D35"),
    "read-only-shard": dict(
        SHORT,
        seconds=10,
        faults=["disk-error"],
        store='env.TURNS_READ_ONLY = "1"\nready.heal = "8s"',
        how=dict(shards=32),
        tester='final_reads_timeout = "5s"',
    ),
    "queue-node-down": dict(
        SHORT,
        model="at-least-once-queue",
        keys=4,
        workload="mix = { enqueue = 60, dequeue = 40 }",
        how=dict(bug="node-stops"),
        store='ready.heal = "4s"',
        tester='final_reads_timeout = "4s"',
    ),
    "frozen-disk": dict(
        SCRIPT,
        seconds=8,
        store='persistence = "journal"\nready.heal = "8s"',
        steps=[("running", 3, "pause_25s disk")],
    ),
    "foreign-kill-control": dict(SHORT, faults=["partition"]),
    **{
        f"forgotten-crash{name}": dict(
            SHORT,
            mode="up",
            machines=7,
            style="plant",
            seconds=8,
            how=dict(bug="crash"),
            disruptions=disruptions,
            agent_hangs=bool(disruptions),
        )
        for name, disruptions in [("", ["restart_agent crashed"]), ("-control", [])]
    },
    "commands": dict(SHORT, commands=True),
    "lying-adapter": dict(SHORT, seconds=8, adapter="asks-n1", faults=["pause"], only_verdict=True),
    "roles-wide": dict(
        disruptions=PROCESSES,
        rate=1000,
        workers=60,
        how=dict(revisions=True),
        survives="D53",
        tester='copies = 3\ndrivers = 3\ncheckers = 2\nhome_keys = "all"',
    ),
    "double-wide": dict(
        disruptions=PROCESSES,
        style="double",
        seconds=20,
        rate=600,
        workers=60,
        how=dict(revisions=True),
        tester='copies = 3\ndrivers = 3\ncheckers = 2\nclock_error = { offset = "50ms", drift_ppm = 200 }',
        orders="P9",
        blame="P9",
    ),
    "recorders-full": dict(SHORT, seconds=10, tester='recorder_limit = "40 KiB"', records="D8"),
    "two-testers": dict(
        SCRIPT,
        mode="up",
        machines=5,
        seconds=10,
        limit=100,
        survives="D53",
        steps=[("running", 3, "kill lone-recorder")],
    ),
    "up-saving": dict(
        SHORT,
        mode="up",
        machines=7,
        faults=["partition"],
        how=dict(bug="stale"),
        at=["checking"] * 3 + ["done"],
        survives="D56",
        disruptions=each("reimage suspend", ["base-controller", "base-controller", "home-recorder", "home-checker"])
        + ["reimage host"],
    ),
    **{
        f"hung-adapter{name}": dict(SCRIPT, seconds=8, store='ready.heal = "5s"', steps=steps)
        for name, steps in [("", [("running", 2, "pause_25s every-adapter")]), ("-control", [])]
    },
    "queue-loses": dict(SHORT, **QUEUE, how=dict(bug="lost"), survives="P11", catch="D33"),
    # Damaged replies that are hard to pass on.
    "undecodable": dict(SHORT, how=dict(bug="undecodable"), survives="P11", never_passes="D5"),
    # The answer is a line of 65 MB. One that comes after the timeout is rightly unknown, so the timeout is long.
    "huge-reply": dict(
        SHORT,
        model="append",
        workload='timeout = "10s"',
        how=dict(bug="huge", drops=0),
        survives="P11",
        never_passes="D5",
    ),
    "adapter-exits-at-damage": dict(SHORT, adapter="exits-at-damage", how=dict(bug="corrupt"), never_passes="D41 P11"),
    # A fault that would excuse an exit, seconds after the exit.
    **{
        f"crash-then-wipe{name}": dict(
            SHORT,
            seconds=8,
            faults=[],
            scripts=KILL_THEN_WIPE,
            store="tolerates.damaged_disks = 1",
            how=how,
            only_verdict=True,
            survives="D31",
        )
        for name, how in [("", dict(bug="restart-crash")), ("-control", {})]
    },
    # A driver that can't reach the reference clock.
    "clock-cut": dict(
        SCRIPT,
        seconds=14,
        how=dict(revisions=True),
        orders="P9",
        blame="P9",
        steps=[("running", 2, "cut_from_clocks newest-driver")],
    ),
    "clock-cut-and-kill": dict(
        SCRIPT,
        seconds=14,
        never_passes="D16",
        steps=[("running", 2, "cut_from_clocks newest-driver"), ("running", 6, "kill newest-driver")],
    ),
    # The disk of a local run fills up for some seconds.
    **{
        f"full-disk{name}": dict(
            SHORT, seconds=14, own_disk=True, disruptions=["fill_disk command"], at=["running"], late=5, **case
        )
        for name, case in [("", {}), ("-stale", dict(how=dict(bug="stale"), style="plant"))]
    },
    # Faults that something else on the host undoes: all of them, or some.
    **{
        f"undone-{kind}": dict(
            SCRIPT, seconds=8, faults=[kind], never_passes="P7", steps=[("running", 0, f"undo_{kind}s command")]
        )
        for kind in ("partition", "pause")
    },
    **{
        f"undone-{kind}-at-times": dict(
            SCRIPT, seconds=15, faults=[kind], steps=[("running", 0, f"undo_some_{kind}s command")]
        )
        for kind in ("partition", "pause")
    },
    # What a fleet does with a finished run.
    **{
        f"archive-{how}": dict(SHORT, mode="up", how=dict(bug="stale"), survives="P11", loses_keeper=how)
        for how in ("restart", "suspend")
    },
    "other-team": dict(SHORT, mode="up", survives="P12", other_team=True),
    # In `lying-adapter` every drawn pause may be of n1, and then no answer shows the lie.
    "lying-adapter-scripted": dict(
        SHORT, adapter="asks-n1", faults=[], scripts=PAUSE_OF_N2, only_verdict=True, never_passes="D26"
    ),
    # A damaged value that the client never passes on.
    "client-hangs-at-damage": dict(SHORT, adapter="hangs-at-damage", how=dict(bug="corrupt"), never_passes="D41 P11"),
    "driver-aborts-at-damage": dict(
        SHORT,
        style="plant",
        seconds=8,
        adapter="hangs-at-damage",
        how=dict(bug="corrupt"),
        disruptions=["sigabrt every-driver"],
        never_passes="D5 P11",
    ),
    "client-raises-at-damage": dict(SHORT, adapter="library", how=dict(bug="corrupt"), never_passes="D5 D41 P11"),
    "client-raises-control": dict(seconds=10, adapter="library", survives="P12"),
    "wedged-client": dict(SHORT, seconds=24, store='ready.heal = "6s"', how=dict(wedges=True), survives="D41"),
    "slow-adapter": dict(SHORT, seconds=12, rate=1000, faults=["partition"], adapter="slow", never_passes="D24"),
    "stalled-reference": dict(
        SCRIPT,
        mode="up",
        machines=6,
        seconds=45,
        how=dict(revisions=True),
        survives="D56",
        steps=[("running", 3, "hang base-clock"), ("running", 28, "hang base-clock")],
    ),
    # A store that recovers after more than twice its limit, which ends while there is no nemesis.
    # Its faults are single ones, so that every restart is a heal and begins the limit.
    **{
        f"late-recovery{name}": dict(
            SHORT,
            style="plant",
            seconds=12,
            scripts='scheduler = "rounds"',
            store='ready.heal = "3s"\nmin_success = 0.01',  # Or that rule could hide a missed limit.
            how=dict(bug="briefly-stops"),
            **case,
        )
        for name, case in [
            ("", dict(disruptions=["freeze_successors nemesis"])),
            ("-killed", dict(disruptions=["kill nemesis"])),
            ("-control", dict(survives="D30", expect="store-failure")),
        ]
    },
    "second-anomaly": dict(
        SHORT,
        seconds=8,
        scripts=KNOWN_STALE_READS,
        flags=["--allow-known"],
        how=dict(bug="stale", then_corrupt=True),
        survives="P11",
    ),
    "unreadable-at-last": dict(UNREADABLE, disruptions=each("kill freeze", ["nemesis", "driver", "controller"])),
    "unreadable-at-last-control": dict(UNREADABLE, survives="D32"),
    "outgrown-disk": dict(
        SHORT,
        seconds=6,
        faults=["partition"],
        store='env.OUTGROWS = "1"\npersistence = "journal"',
        only_verdict=True,
        never_passes="D31",
        reason="store.disk",
    ),
    "sync-among-signals": dict(SHORT, seconds=12, faults=["power-loss"], store='env.SYNCS_ALL = "1"', survives="P12"),
    "rewound-record": dict(SHORT, seconds=10, disruptions=["rewind every-recorder"], at=["running"], late=6),
    "models": dict(SHORT, models=True),
    # A run of `adapters` is invalid if a kill meets an operation. With no kill it must pass. The second shows why.
    "stalled-adapters": dict(disruptions=each("pause freeze", ["adapter"]), survives="D41"),
    "adapter-killed-at-damage": dict(SHORT, adapter="dies-at-damage", how=dict(bug="corrupt"), never_passes="D41 P11"),
    # The loss comes once the first final reads have been given up, while the store's limit runs.
    **{
        f"unreadable-without-{role}": dict(UNREADABLE, style="script", steps=[("final reads", 6, f"kill {victim}")])
        for role, victim in dict(nemesis="nemesis", driver="newest-driver", controller="leading-controller").items()
    },
    # A correct store that answers few requests in time, so that some key fails for a whole limit by chance.
    **{
        f"overloaded{name}": dict(
            SHORT,
            seconds=12,
            workers=200,
            keys=200,
            plant_at="starting",
            scripts='scheduler = "rounds"',
            store='ready.heal = "4s"',
            workload='timeout = "500ms"',
            tester='final_reads_timeout = "4s"',
            how=dict(overloaded=share),
            **case,
        )
        for name, share, case in [
            ("", 0.9, {}),
            ("-by-half", 0.5, dict(disruptions=["kill nemesis", "kill driver"], at=["running"], late=6)),
        ]
    },
    # 12 workers that wait for commits 20 ms apart could not send 8,000 a second to any store, so a slow one is no excuse.
    "few-workers": dict(
        SCRIPT,
        seconds=12,
        rate=8000,
        workers=12,
        workload="min_rate = 0",
        tester='commit_interval = "20ms"',
        how=dict(takes_ms=40, drops=0),
        never_passes="D24",
        reason="unsent by its own fault",
    ),
    # Here the store alone leaves half of the load unsent.
    "few-workers-control": dict(SCRIPT, seconds=12, rate=400, workers=40, how=dict(takes_ms=200), survives="P12"),
    # A store that needs 70% of its limit, and so is probed.
    **{
        f"in-time-{name}": dict(OUTAGE, how=dict(outage=dict(outage, seconds=2.8)), survives="D72", blame="D71")
        for name, outage in OUTAGES.items()
    },
    **{
        f"in-time-{name}": dict(
            OUTAGE, **case, how=dict(outage=dict(of="all", seconds=2.8)), survives="D72", blame="D71"
        )
        for name, case in dict(lists=dict(model="append"), queue=QUEUE).items()
    },
    "in-time-disrupted": dict(
        OUTAGE,
        how=dict(outage=dict(of="all", seconds=2.8)),
        disruptions=WATCHERS,
        at=["running"],
        late=6,
        survives="D53",
        blame="D71",
    ),
    # One that needs 125% of it.
    **{
        f"too-late-{name}": dict(
            OUTAGE,
            how=dict(bug="outage-stops", outage=dict(outage, seconds=5)),
            catch="D73",
            survives="D73",
            expect="store-failure",
        )
        for name, outage in OUTAGES.items()
    },
    # The time in which no driver sent anything does not count, so this one is out for far longer.
    "too-late-disrupted": dict(
        OUTAGE,
        style="plant",
        how=dict(bug="outage-stops", outage=dict(of="all", seconds=15)),
        disruptions=WATCHERS,
        catch="D73",
    ),
    "over-capacity": dict(OUTAGE, how=dict(capacity=100), blame="D71"),
    # Replies that come after the timeout, or that the store holds while it is probed.
    "overdue": dict(SHORT, seconds=8, adapter="patient", how=dict(overdue=0.02, drops=0), survives="D69"),
    "overdue-roles": dict(
        adapter="patient", seconds=20, how=dict(overdue=0.02, drops=0), disruptions=PROCESSES, survives="D53"
    ),
    **{
        f"overdue-{bug}": dict(
            SHORT,
            seconds=10,
            faults=["partition"],  # A kill could take the reply with it.
            adapter="patient",
            how=dict(bug=bug, plants_late=True, drops=0),
            delivers="D69 P11",
        )
        for bug in ("stale", "corrupt")
    },
    **{
        f"held-{bug}": dict(
            OUTAGE,
            plant_at="running",
            workload='min_rate = 0\ntimeout = "5s"',
            workers=200,
            how=dict(bug=bug, drops=0, outage=dict(of="all", hangs=True, seconds=2.8)),
            delivers="D69 P11",
        )
        for bug in ("stale", "corrupt")
    },
    **{
        f"helper-crash{name}": dict(
            SHORT, style="plant", seconds=6, how=dict(bug="helper-crash"), disruptions=them, catch="D75", survives="D75"
        )
        for name, them in [("", each("kill freeze", ["nemesis", "leading-controller", "recorder"])), ("-control", [])]
    },
    "silent-power-loss": dict(
        SHORT,
        seconds=10,
        faults=["kill", "power-loss"],
        scripts='scheduler = "rounds"',
        store='env.LINKS = "1"',
        survives="P12",
    ),
    "hangup": dict(
        SHORT,
        seconds=8,
        disruptions=["sighup command", "sigquit command"],
        at=["running"],
        late=5,
        never_passes="D38 D77",
    ),
    "files": dict(SHORT, files=True),
    # A store that keeps nothing on disk, and whose plan has no kills. The host kills it, and what would log that.
    **{
        f"forgetful{name}": dict(
            SCRIPT,
            mode=mode,
            seconds=10,
            limit=120,
            how=dict(in_memory=True),
            only_verdict=True,
            blame="D74",
            loses_etcd=mode == "up",
            tester='max_extension = "30s"' * (mode == "up"),  # Or the command would wait 15 minutes for etcd.
            steps=[("running", 3, first), ("running", 0.03, second), *more],
        )
        for name, mode, first, second, *more in [
            ("-nemesis", "local", "kill every-store", "kill nemesis"),
            ("-unflushed", "local", "freeze every-recorder", "kill every-store", ("running", 1, "kill nemesis")),
            ("-etcd", "up", "kill every-store", "pause checker", ("running", 4, "kill every-etcd")),
        ]
    },
    # A crash whose event can't be flushed before its nemesis is lost.
    "unflushed-crash": dict(
        SHORT,
        style="plant",
        seconds=8,
        how=dict(bug="crash"),
        disruptions=["lose_unflushed nemesis"],
        catch="D70",
    ),
    "early-timers": dict(
        SHORT, seconds=10, faults=["clock-rate"], store='env.CHECKS_TIMERS = "1"', only_verdict=True, blame="D80"
    ),
    **{
        f"overdue-{name}": dict(
            SHORT, **case, seconds=8, adapter="patient", how=dict(overdue=0.02, drops=0), survives="D69"
        )
        for name, case in dict(lists=dict(model="append"), queue=QUEUE).items()
    },
    # Many keys wait when the store returns, 5 s before the end of the default limit.
    "in-time-by-default": dict(
        OUTAGE,
        seconds=4,
        store="min_success = 0.01",
        tester="",
        how=dict(outage=dict(of="all", seconds=25)),
        survives="D72",
    ),
    # Check commands.
    "check-roles": dict(seconds=20, store=CHECK, disruptions=WATCHERS, survives="D53 D86"),
    "check-settles": dict(
        SHORT,
        seconds=10,
        store=SETTLING_CHECK,
        how=dict(settles=1.5),
        disruptions=each("kill pause", ["nemesis"]),
        at=["running"],
        late=8,
        survives="D86",
    ),
    **{
        f"check-fails{name}": dict(
            SHORT, style="plant", seconds=12, store=store, how=dict(bug="diverges"), disruptions=them, survives="D87"
        )
        for name, store, them in [
            ("", CHECK, []),
            ("-unseen", CHECK, each("kill pause freeze", ["nemesis"])),
            ("-unsettled", SETTLING_CHECK, each("kill pause", ["nemesis"])),
        ]
    },
    # One outage, which the next restart would end, so that only its own recovery window can show it.
    **{
        f"out-once-{name}": dict(
            OUTAGE,
            style="plant",
            plant_at="running",
            how=dict(bug="outage-stops", outage=dict(outage, seconds=15, once=True)),
            catch="D88",
            **case,
        )
        for name, outage, case in [
            *((name, outage, {}) for name, outage in OUTAGES.items()),
            ("shard-hangs", dict(of="shard", hangs=True), {}),
            ("skewed", OUTAGES["node"], dict(tester=SKEWED)),
            ("unwatched", OUTAGES["shard"], dict(disruptions=each("kill", ["nemesis", "every-driver"]))),
        ]
    },
    # Holds, half-open connections and starvation: alone, and then together while the nemesis is lost.
    **{
        kind: dict(SHORT, seconds=8, faults=[kind], scripts='scheduler = "rounds"', store=store, survives="P12")
        for kind, store in {
            "link-hold": "",
            "half-open": 'env.LINKS = "1"',
            "cpu-starvation": 'env.SPINS = "n1"',
        }.items()
    },
    "nemesis-holds": dict(
        seconds=25,
        faults=["link-hold", "half-open", "cpu-starvation", "pause"],
        store='env.LINKS = "1"',
        disruptions=each("kill kill freeze", ["nemesis"]),
        survives="D53",
    ),
    "asyncio": dict(seconds=10, adapter="asyncio", survives="P12 D94"),
    **{
        f"{adapter}-at-damage": dict(SHORT, adapter=adapter, how=dict(bug="corrupt"), never_passes="D94 D41 P11")
        for adapter in ("asyncio", "asyncio-hangs")
    },
    # Starts that are recorded ahead.
    "ahead-roles": dict(AHEAD, disruptions=RECORDING, how=dict(revisions=True), survives="D53"),
    "ahead-lists": dict(AHEAD, disruptions=RECORDING, model="append", seconds=20, survives="D53"),
    "ahead-double": dict(AHEAD, disruptions=RECORDING, style="double", seconds=20, how=dict(revisions=True)),
    "ahead-lost": dict(
        SHORT, **AHEAD, style="plant", seconds=6, disruptions=["kill every-driver"], how=dict(bug="lost")
    ),
    "ahead-frozen-recorders": dict(SCRIPT, **AHEAD, seconds=10, steps=[("running", 3, "freeze every-recorder")]),
    "ahead-in-time": dict(OUTAGE, **AHEAD, how=dict(outage=dict(OUTAGES["hangs"], seconds=2.8)), survives="D72"),
    "ahead-out-once": dict(
        OUTAGE,
        **AHEAD,
        plant_at="running",
        how=dict(bug="outage-stops", outage=dict(of="shard", hangs=True, seconds=15, once=True)),
        catch="D88",
    ),
    # Queues that are drained during the load.
    "early-drain-late": dict(
        EARLY_DRAIN, seconds=20, how=dict(late=0.01, late_s=8), disruptions=WATCHERS, survives="D53"
    ),
    "early-drain-wall-clock": dict(
        EARLY_DRAIN,
        seconds=20,
        faults=["clock-jump", "partition", "kill"],
        how=dict(by_wall_clock=True),
        disruptions=each("kill freeze", ["driver"]),
        survives="D53",
    ),
    "early-drain-short-polls": dict(
        EARLY_DRAIN, seconds=12, how=dict(partitions=32, drops=0), workload="mix = { enqueue = 10, dequeue = 90 }"
    ),
    # These messages outlast the whole drain, and come before the load ends.
    "early-drain-refuted": dict(
        QUEUE,
        tester='final_reads_timeout = "5s"',
        faults=["partition"],
        how=dict(late=0.02, late_s=30, late_for_s=1, drops=0),
        survives="D96",
        blame="D35",
    ),
    "early-drain-loses": dict(
        EARLY_DRAIN,
        style="once",
        plant_at="starting",
        how=dict(bug="lost"),
        workload="mix = { enqueue = 40, dequeue = 60 }",
        disruptions=each("kill", ["driver", "nemesis", "checker", "leading-controller"]),
        at=["running"],
        late=15,
        catch="D33",
        survives="D96",
    ),
    # Episodes side by side.
    "sharded": dict(
        SHARDED,
        faults="all",
        store="tolerates = { damaged_disks = 1, repairs = true }",
        limits={"wipe truncate bit-flip lost-write": 1},
        disruptions=each("kill kill freeze", ["nemesis"]),
        survives="D53 D97",
    ),
    "sharded-disks": dict(
        SHARDED,
        faults=["slow-disk", "disk-error", "disk-full", "kill"],
        store="tolerates = { slow_disks = 1, failing_disks = 1, full_disks = 1 }",
        scripts='tune.kill.targets = ["one"]',
        limits={"slow-disk": 1, "disk-error": 1, "disk-full": 1, "kill": 1},
        survives="P12",
    ),
    "sharded-unsynced": dict(
        SHARDED,
        faults=["power-loss", "partition"],
        store="syncs = false\ntolerates = { damaged_disks = 1, repairs = true }",
        limits={"power-loss": 1},
        disruptions=["kill nemesis"],
        survives="D53",
    ),
    "sharded-hang": dict(SHARDED, faults=["kill"], before=N5_HANGS, store='ready.heal = "4s"', never_passes="D30 D97"),
    "held-at-events": dict(
        seconds=20,
        faults=[],
        scripts=CUT_AT_A_SYNC,
        store='persistence = "journal"',
        disruptions=each("kill freeze", ["nemesis"]),
        survives="D53 D98",
    ),
    **incident_scenarios.CASES,
    **feature_scenarios.CASES,
    "large-drivers": dict(LARGE_DRIVERS, how=dict(revisions=True)),
    "large-drivers-lists": dict(LARGE_DRIVERS, model="append"),
    "large-drivers-queue": dict(LARGE_DRIVERS, **QUEUE),
    "large-drivers-fifo": dict(LARGE_DRIVERS, **FIFO),
    "large-drivers-double": dict(LARGE_DRIVERS, style="double", survives=None, how=dict(revisions=True)),
    "large-drivers-frozen-recorders": LARGE_DRIVERS
    | dict(SCRIPT, seconds=10, steps=[("running", 3, "freeze every-recorder")], survives=None),
    "large-drivers-stale": dict(LARGE_DRIVERS, style="plant", seconds=10, how=dict(bug="stale")),
    "large-drivers-lost": dict(LARGE_DRIVERS, **QUEUE, style="plant", seconds=10, how=dict(bug="lost")),
}
SCENARIOS = {name: {**BASE, **case, "how": {**BEHAVIOUR, **case.get("how", {})}} for name, case in CASES.items()}
