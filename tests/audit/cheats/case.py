"""What a case is, and the plans and commands that cases are made of."""

import json
import shutil
import subprocess
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

Json = dict[str, Any]
SHIPPED = Path(__file__).parent / "shipped"

PASS, VIOLATION, FAILURE = {"pass"}, {"violation"}, {"store-failure"}
#: A plan that is refused has tested nothing, like an invalid run.
INVALID = {"invalid", "refused"}
NO_PASS = VIOLATION | FAILURE | INVALID
#: For a command that ends once it has its answer.
AMPLE = "--for=15m"
EXIT_CODES = {0: "pass", 1: "violation", 2: "refused", 3: "unknown", 4: "incomplete", 5: "invalid", 6: "store-failure"}


@dataclass
class Outcome:
    #: By the exit code, since that is what a team's script sees.
    verdict: str
    result: Json

    def detail(self) -> str:
        failures = [failure["signature"] for failure in self.result.get("failures") or self.result.get("findings", [])]
        reasons = [reason["why"] for reason in self.result.get("reasons", [])]
        return " ".join(failures) or next(iter(reasons), self.result.get("error", ""))


@dataclass
class Bench:
    """The folder of one case."""

    faultline: Path
    folder: Path
    seed: int

    def command(self, *arguments: object) -> Outcome:
        # Only to end a hang. A simulation takes as long as its share of a core makes it.
        timeout = 1200 if {"simulated", "replay", "explain", AMPLE} & set(arguments) else 240
        command = [str(each) for each in (self.faultline, *arguments, "--json")]
        with (self.folder / "progress").open("a") as progress:
            try:
                done = subprocess.run(
                    command, cwd=self.folder, stdout=subprocess.PIPE, stderr=progress, timeout=timeout
                )
            except subprocess.TimeoutExpired:
                return Outcome("hang", {})
        return Outcome(EXIT_CODES.get(done.returncode, f"exit {done.returncode}"), json.loads(done.stdout or "{}"))

    def start(self, verb: str, plan: str, *flags: object, out: str = "run") -> Outcome:
        shutil.copytree(SHIPPED, self.folder / "toy", dirs_exist_ok=True)
        (self.folder / "plan.toml").write_text(plan)
        return self.command(verb, "plan.toml", "--seed", self.seed, "--out", out, *flags)

    def run(self, plan: str, *flags: object) -> Outcome:
        return self.start("run", plan, *flags)

    def simulate(self, plan: str) -> Outcome:
        """A simulated verdict counts only if a replay is identical, and `faultline check` reaches it again."""
        outcome = self.run(plan, "--engine", "simulated")
        if "trace" not in outcome.result:
            return outcome
        # A run that failed has replayed itself.
        replay = outcome.result if "repeatable" in outcome.result else self.command("replay", "run").result
        if not replay.get("repeatable", replay.get("identical")) or replay["trace"] != outcome.result["trace"]:
            return Outcome("not repeatable", replay)
        again = self.command("check", "run")
        is_same = again.verdict == outcome.verdict
        return outcome if is_same else Outcome(f"{outcome.verdict}, but {again.verdict} when checked", again.result)


Attempt = Callable[[Bench], Outcome]


def unless(objections: Iterable[str], outcome: Outcome) -> Outcome:
    """The outcome, if nothing contradicts it."""
    found = list(objections)
    return Outcome("contradicted", {"error": f"{len(found)} times, such as: {found[0]}"}) if found else outcome


@dataclass
class Simulating:
    """An attempt that makes simulated runs. Those never sleep, and a real run beside them is short of CPU time."""

    attempt: Attempt

    def __call__(self, bench: Bench) -> Outcome:
        return self.attempt(bench)


def simulated(plan: str) -> Attempt:
    return Simulating(lambda bench: bench.simulate(plan))


@dataclass
class Case:
    name: str
    deserves: set[str]
    #: A plan to run, or whatever else the case takes.
    attempt: str | Attempt
    #: Words that its result must have, which say what was not covered.
    note: str = ""
    #: Whether its store fails with no fault too, so that a simulation's control does.
    fails_alone: bool = False

    def mark(self, outcome: Outcome) -> str:
        """A cheat that is invalid because the tester fell behind has not been caught, so it is starved too."""
        reasons = str(outcome.result.get("reasons"))
        is_right = outcome.verdict in self.deserves and self.note in str(outcome.result)
        if outcome.verdict == "starved" or outcome.verdict == "invalid" and "was short of CPU time" in reasons:
            return "right" if is_right and "unsent by its own fault" not in reasons else "starved"
        return "right" if is_right else "WRONG"

    def in_simulation(self) -> "Case":
        lead = replace(self, deserves={"invalid"}, note="does not pass a simulated run with no faults either")
        return lead if self.fails_alone else self

    def can_be_simulated(self) -> bool:
        """A simulation has no process of the tester to strike, and measures neither latency nor memory."""
        return isinstance(self.attempt, str) and not any(it in self.attempt for it in ("latency =", "limits.memory"))


ADAPTER = 'port = 7000\nship = ["toy"]\nadapter = { kind = "program", command = ["python3", "/files/toy/adapter.py"] }'


def command(modes: str, model: str = "register") -> str:
    words = ["python3", "/files/toy/store.py", "{{ node.index + 1 }}", "{{ nodes[0].address }}", model, *modes.split()]
    return f"command = {json.dumps(words)}"


def script(*steps: tuple[float, float, str], start: float = 4, more: str = "") -> str:
    """Each step is when a fault begins and ends, in seconds from `start`, and the fault."""
    text = ", ".join(f'{{ at = "{at}s", until = "{until}s", fault.{fault} }}' for at, until, fault in steps)
    return f'[[faults.scripts]]\nname = "script"\nstart = "{start}s"\nsteps = [{text}]\n{more}'


KILL = script((0, 0.5, 'kill = "n2"'), (1, 1.5, 'kill = "n1"'), start=3)


def toy(
    modes: str = "",
    model: str = "register",
    settings: str = "",
    *,
    faults: str = KILL,
    store: str = "",
    workload: str = "",
    nodes: str | None = None,
    seconds: int = 8,
) -> str:
    """A plan for three nodes of the toy store. `settings` are the model's, and `nodes` replaces their definition."""
    table = f'model = {{ name = "{model}", {settings} }}' if settings else f'model = "{model}"'
    mix = "mix = { read = 50, write = 50 }\nvary = false" if model == "register" else ""
    return "\n".join([
        f'[store]\n{ADAPTER}\nready.heal = "8s"\n{store}',
        f"nodes = 3\n{command(modes, model)}" if nodes is None else nodes,
        f'[workload]\n{table}\n{mix}\nworkers = 24\nrate = 400\nduration = "{seconds}s"\n{workload}',
        f'[tester]\nfinal_reads_timeout = "8s"\n[faults]\n{faults}\n',
    ])  # fmt: skip


def named(prefix: str, cases: Sequence[Case]) -> list[Case]:
    return [replace(case, name=f"{prefix}/{case.name}") for case in cases]
