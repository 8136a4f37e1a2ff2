"""Chooses which of the tester's processes and machines to disrupt, and when. `rig.py` does it."""

import functools
import shutil
import signal
import threading
import time

from rig import ROLES, background, descriptors, family, processes, send
from truth import now

# The shortest and longest time of each disruption, in seconds.
SECONDS = dict(
    starve=(25, 25),
    mute=(4, 20),
    hang=(4, 14),
    pause_3s=(2, 3.8),
    pause=(0.3, 2),
    freeze=(4, 8),
    pause_25s=(25, 26),
    cut=(1, 7),
    rollback=(1, 2),
    pause_machine=(0.5, 2.5),
    suspend=(4, 14),
    flap=(0.5, 2.5),
    unplug=(4, 14),
    restart=(0.5, 8),
    restart_agent=(0.5, 8),
    reimage=(0.5, 8),
    revert=(0.5, 8),
    cut_from_clocks=(7, 7),
    fill_disk=(2, 6),
    rewind=(1, 2),
    freeze_successors=(7, 7),
)
# Disruptions that differ from another only in their length.
SAME = dict(
    hang="freeze", pause_3s="freeze", pause="freeze", pause_25s="freeze", pause_machine="suspend", flap="unplug"
)


def census():
    return sorted(p.kind for p in processes().values() if p.kind in ROLES + ("agent",))


def count_nodes() -> int:
    """The nodes whose init is alive. No fault ends that."""
    return len({p.name for p in processes().values() if p.kind == "node" and p.name})


def owner(adapter):
    """The name of the role that holds the other end of the adapter's standard input."""
    pipe = descriptors(adapter).get(f"/proc/{adapter.pid}/fd/0")
    return next((p.name for p in processes().values() if p.kind in ROLES and pipe in descriptors(p).values()), None)


class Saboteur:
    def __init__(self, case, rig, truth, random):
        self.case, self.rig, self.truth, self.random = case, rig, truth, random
        self.disruptions, self.attaching, self.over = [], False, False

    def victims(self, kind):
        table, rig = processes(), self.rig
        if kind.startswith("every-"):
            return rig.roles(kind[6:])
        if kind in ("all-roles", "some-roles", "any-role"):
            roles = [p for role in ROLES for p in rig.roles(role)]
            count = {"all-roles": len(roles), "any-role": 1}.get(kind) or self.random.randint(2, 8)
            return self.random.sample(roles, min(count, len(roles)))
        if kind == "frozen-recorders":
            return [p for p in table.values() if p.kind == "recorder"]
        if kind == "all-testers":
            return [p for p in rig.roles("agent") if any(each.kind in ROLES for each in family(p, table))]
        which, _, role = kind.partition("-")
        if role and not rig.roles(role):
            return []
        if which == "leading":
            return [rig.leader(role)]
        if which == "newest":
            return [max(rig.roles(role))]
        if which == "home":
            return [table[max(rig.roles(role)).parent]]
        if which == "base":
            return [table[rig.leader(role).parent]]
        if which == "lone":  # The one that shares its machine with the fewest of its kind.
            return [min(rig.roles(role), key=lambda p: sum(p.parent == other.parent for other in rig.roles(role)))]
        if kind == "everything":
            return family(table[rig.command.pid], table)
        if kind == "command":
            return [table[rig.command.pid]] if rig.command.pid in table else []
        if kind in ("controller", "clock") and self.random.random() < 0.7:
            return [rig.leader(kind)] if rig.roles(kind) else []
        if kind in ("tester", "host", "crashed"):
            machines = [(p, family(p, table)) for p in table.values() if p.kind == "agent"]
            hosts = [p for p, members in machines if any(each.kind == "store" for each in members)]
            hosts = self.hosts = hosts if len(hosts) == 3 else getattr(self, "hosts", hosts)
            options = {
                "host": hosts,
                "tester": [
                    p
                    for p, members in machines
                    if any(each.kind in ROLES for each in members) and p.name not in [host.name for host in hosts]
                ],
            }.get(kind)
            if kind == "crashed":
                options = [table[self.host_of[self.truth.plants[0]["node"]]]]
        elif kind == "init":
            options = [table[p.parent] for p in rig.roles("store")]
        else:
            options = rig.roles(kind)
        return self.random.sample(sorted(options), 1) if options else []

    def disrupt(self, choice=None):
        """Returns once the disruption is over."""
        how, kind, *length = (choice or self.random.choice(self.case["disruptions"])).split()
        seconds = float(length[0]) if length else self.random.uniform(*SECONDS.get(how, (0, 0)))
        victims = self.victims(kind)
        for victim in victims:
            name = victim.name if kind not in ("init", "store", "adapter", "disk", "command") and victim.name else kind
            inside = (
                [p.name for p in family(victim, processes())[1:] if p.kind in ROLES + ("store",)]
                if victim.kind == "agent"
                else []
            )
            self.disruptions.append(
                dict(
                    what=" ".join([how, name, f"{seconds:.1f}s", *inside]),
                    t=now(),
                    seconds=seconds,
                    role=victim.kind in ROLES,
                    owner=owner(victim) if victim.kind == "adapter" else None,
                    phase=self.truth.phase or "starting",
                    hosts=kind in ("host", "crashed", "init", "store", "disk", "agent", "everything")
                    or how == "fill_disk",
                )
            )
        if how in ("sigint", "sigterm", "sigabrt", "sighup", "sigquit"):
            return send(victims, getattr(signal, how.upper()))
        if how == "attach":
            self.attaching = True
            send(victims, signal.SIGKILL)
            time.sleep(self.random.uniform(0, 2))
            shutil.rmtree(self.rig.out, ignore_errors=True)
            self.rig.start("fleet", "attach", self.rig.run_id())
            self.attaching = False
            return

        def strike(victim):
            try:
                getattr(self.rig, SAME.get(how, how))(victim, seconds)
            except FileNotFoundError:
                pass

        for thread in [background(strike, victim) for victim in victims]:
            thread.join()
        return kind

    def wait(self, until):
        while not until() and not self.over:
            time.sleep(0.002)
        return not self.over

    def sabotage(self):
        {"once": self.once, "script": self.by_script, "plant": self.at_the_bug}.get(
            self.case["style"], self.repeatedly
        )()

    def once(self):
        case, rig = self.case, self.rig
        at = self.random.choice(case["at"])
        if rig.mode != "local" and at != "starting" and self.wait(lambda: rig.reached("running")):
            self.victims("host")
        if self.wait(lambda: rig.roles("controller") if at == "starting" else rig.reached(at)):
            late = case.get("late", 0) if at in ("running", "final reads") else 0
            usual = {"starting": 0.5, "final reads": 0.6, "checking": 0.4 if rig.mode == "local" else 1}.get(at, 0.03)
            time.sleep(self.random.uniform(0, late or usual))
            self.disrupt()

    def by_script(self):
        case, rig = self.case, self.rig
        for phase, seconds, disruption in case["steps"]:
            if self.wait(functools.partial(rig.reached, phase)):
                time.sleep(seconds)
                if disruption in ("arm", "disarm"):
                    self.truth.armed = disruption == "arm"
                elif disruption == "await-segment":
                    self.wait(lambda: len(self.truth.segments) > 1 and (self.truth.registers or self.truth.lists))
                elif disruption == "cure":
                    self.truth.how = dict(self.truth.how, takes_ms=0)
                elif not self.over:
                    background(self.disrupt, disruption)

    def at_the_bug(self):
        case, rig = self.case, self.rig
        planted = threading.Event()
        self.truth.on_plant = planted.set
        self.wait(lambda: rig.reached("running"))
        table = processes()
        self.host_of = {
            each.name: p.pid
            for p in table.values()
            if p.kind == "agent"
            for each in family(p, table)
            if each.kind == "store"
        }
        if case.get("agent_hangs"):
            self.truth.before_crash = lambda node: send([table[self.host_of[node]]], signal.SIGSTOP)
        while not self.over and not planted.wait(0.02) and not self.truth.plants:
            pass
        time.sleep(0.2 * case.get("agent_hangs", 0))
        if not self.over:
            self.disrupt()

    def repeatedly(self):
        case, rig = self.case, self.rig
        if not self.wait(lambda: rig.reached("running")):
            return
        if rig.mode != "local":
            self.victims("host")
        ends = time.time() + case["seconds"]
        full, nodes = census(), count_nodes()
        time.sleep(self.random.uniform(1, 3))
        while time.time() < ends and not self.over:
            if case["style"] == "double":
                other = background(self.disrupt)
                time.sleep(self.random.choice([0, 0, 0.3, 1.5, 3]))
                self.disrupt()
                other.join()
                time.sleep(self.random.uniform(1, 4))
                continue
            choice = self.random.choice(case["disruptions"])
            # The survivors of a node that is gone for good owe the final reads, and losing one of them rules out a pass.
            if choice.split()[1] in ("init", "store") and not self.wait(lambda: count_nodes() == nodes):
                return
            kind = self.disrupt(choice)
            # A role's lease lasts 3 s and an agent's 10 s. Then its copies of the record have to be replaced.
            time.sleep(12 if kind in ("tester", "host") else 4)
            self.wait(lambda: census() == full)
            time.sleep(self.random.uniform(1, 3))

    def arm(self):
        """Lets the store show its planted bug."""
        at = self.case.get("plant_at", "running")
        if at != "script" and self.wait(lambda: self.rig.reached(at)):
            time.sleep(self.random.uniform(0.3, 0.7) * self.case["seconds"] * (at == "running"))
            self.truth.armed = True
