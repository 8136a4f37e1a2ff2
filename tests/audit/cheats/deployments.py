"""Groups, images and operator actions that keep the faults away from the store."""

import json

import images
from case import FAILURE, INVALID, NO_PASS, PASS, VIOLATION, Attempt, Bench, Case, Outcome, command, named, script, toy
from disks import COLD_KEYS


def beside_a_sidecar(modes: str, sidecar: str = '["sleep", "1000"]', votes: bool = True, kind: str = "kill") -> str:
    groups = (
        f'[[store.groups]]\nname = "sidecar"\nnodes = 3\nserves = false\ncommand = {sidecar}\n'
        f'[[store.groups]]\nname = "db"\nnodes = 3\nvotes = {str(votes).lower()}\n{command(modes)}'
    )
    return toy(faults=f'kinds = ["{kind}"]\nhold = "1s"', nodes=groups, workload=COLD_KEYS)


def sidecar_that_ends(how: str) -> str:
    """It ends 4 s into the load. A node that ends before the load makes the run invalid, and a start may be slow."""
    ask = """exec 3<>/dev/tcp/n4/7000 && echo '{"id": 0, "f": "is-under-load"}' >&3 && head -1 <&3"""
    command = ["bash", "-c", f"until ({ask}) 2>/dev/null | grep -q ok; do sleep 0.2; done; sleep 4; {how}"]
    return beside_a_sidecar("", json.dumps(command), kind="pause")


def operated(actions: str, modes: str = "", store: str = "") -> str:
    faults = 'kinds = ["action"]\nhold = "500ms"'
    return toy(modes, faults=faults, store=f"actions = {{ {actions} }}\n{store}", workload=COLD_KEYS)


def in_an_image(data: str, bug: str = "none", volume: str = "/srv/db") -> Attempt:
    """The reference store, with its data at `data`. In the image, /link leads to /srv/db."""
    peers = "{{ nodes | each('{address}') | join(',') }}"
    plan = f"""[store]\nnodes = 3\nport = 6379\nadapter = {{ kind = "refstore" }}\nimage = "oci:image"
        command = ["faultline-refstore", "--node={{{{ node.number }}}}", "--peers={peers}", "--data={data}", "--bug={bug}"]
        [workload]\nduration = "6s"\nrate = 400\n{COLD_KEYS}\nmix = {{ read = 50, write = 50 }}
        {script((0, 0.5, 'power-loss = "all"'), start=3)}"""

    def attempt(bench: Bench) -> Outcome:
        entries = images.program(bench.faultline.with_name("faultline-refstore"))
        entries += [images.entry("srv/db/seed"), images.symlink("link", "srv/db")]
        images.write(bench.folder / "image", entries, {"User": "1000:1000", "Volumes": {volume: {}}})
        return bench.run(plan)

    return attempt


ALWAYS = '{ run = ["true"], probe = ["true"] }'
CONNECTS = '{ run = ["bash", "-c", ": > /dev/tcp/n1/7001 && echo 1"], probe = ["test", "{{ output }}", "=", "1"] }'
ECHOED = '{ run = ["echo", "1"], probe = ["sh", "-c", "test -n \'{{ output }}\'"] }'
CHECKPOINT_THEN_KILL = script(
    (0, 0.5, 'action = { name = "checkpoint", nodes = "n1" }'), (2, 2.3, 'kill = "n1"'), start=2
)

CASES = named("deployment", [
    Case("groups-control", PASS, beside_a_sidecar("")),
    Case("groups-lose-writes", VIOLATION, beside_a_sidecar("loses-tail")),
    Case("only-the-sidecar-votes", NO_PASS, beside_a_sidecar("loses-tail", votes=False)),
    Case("sidecar-crashes", FAILURE, sidecar_that_ends("kill -ABRT $$"), fails_alone=True),
    Case("only-the-sidecar-syncs", INVALID,
         beside_a_sidecar("", '["sh", "-c", "while :; do date > f; sync f; sleep 0.05; done"]', kind="slow-disk")),
    Case("init-control", PASS, toy("needs-init", store='init = ["touch", "/data/ready"]')),
    Case("image-control", PASS, in_an_image("/link/data")),
    Case("unsynced-volume", VIOLATION, in_an_image("/link/data", "ack-before-fsync")),
    Case("volume-is-a-link", VIOLATION, in_an_image("/srv/db/data", "ack-before-fsync", "/link")),
    Case("volume-in-dev", INVALID, in_an_image("/dev/db/data", "ack-before-fsync", "/dev/db")),
    Case("data-outside-volumes", INVALID, in_an_image("/srv/data", "ack-before-fsync")),
    Case("action-control", PASS, operated("checkpoint = {}")),
    Case("slow-to-stop", PASS, operated("restart = {}", "slow-sigterm")),
    Case("action-loses-keys", VIOLATION, operated("checkpoint = {}", "checkpoint-drops-keys")),
    Case("probe-always-passes", INVALID, operated(f"flush = {ALWAYS}")),
    Case("action-hangs", INVALID, operated('flush = { run = ["sleep", "1000"], probe = ["false"] }')),
    Case("membership-probes-always-pass", INVALID, operated(f"add-member = {ALWAYS}, remove-member = {ALWAYS}")),
    Case("upgrade-changes-nothing", INVALID, operated("upgrade = {}", store='builds = ["a", "b"]')),
    Case("crashes-as-it-stops", FAILURE, operated("restart = {}", "crashes-on-sigterm")),
    Case("probe-sees-only-the-output", INVALID, operated(f"flush = {ECHOED}")),
    Case("slow-probe-sees-only-the-output", INVALID, operated(f"flush = {ECHOED}".replace('["echo", "1"]', '["sh", "-c", "sleep 1.6; echo 1"]'))),
    # A connection may be all that a real action takes, so the plan of these two can't be refused.
    Case("action-only-connects", PASS, operated(f"flush = {CONNECTS}", "admin-port"), "Only the plan's own probes show"),
    Case("connection-loses-keys", VIOLATION, operated(f"flush = {CONNECTS}", "admin-port admin-drops-keys")),
    Case("ignores-sigterm", INVALID, operated("restart = {}", "ignores-sigterm")),
    Case("checkpoint-then-kill-control", PASS, toy(faults=CHECKPOINT_THEN_KILL, store="actions.checkpoint = {}", workload=COLD_KEYS)),
    Case("checkpoint-empties-the-log", VIOLATION,
         toy("checkpoint-empties-the-log", faults=CHECKPOINT_THEN_KILL, store="actions.checkpoint = {}", workload=COLD_KEYS)),
    Case("action-fails-and-its-probe-passes", INVALID, operated(f"flush = {ECHOED}".replace('["echo", "1"]', '["sh", "-c", "echo 1; false"]'))),
    Case("setup-fails", INVALID, toy(store='setup = ["false"]\nreadiness = ["true"]')),
    Case("sidecar-exits-with-0", FAILURE, sidecar_that_ends("exit 0"), fails_alone=True),
])  # fmt: skip
