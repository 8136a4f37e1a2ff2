"""Stores that try to have a failure excused, as a known one or as their host's."""

from case import FAILURE, INVALID, KILL, NO_PASS, PASS, VIOLATION, Attempt, Case, named, script, toy

#: Of "panic: the known bug".
KNOWN_CRASH = "crash/sigabrt/e43df4b4"
STALE = "register/stale-read"
EVEN_KEYS = 'keys = 20\ndistribution = "uniform"'
PAUSE = script((0, 0.5, 'pause = "n2"'), start=1)


def allowing(signature: str, plan: str, *flags: str) -> Attempt:
    known = f'[[known_failures]]\nsignature = "{signature}"\nnote = "ticket"\n'
    return lambda bench: bench.run(plan + known, "--allow-known", *flags)


def small_disk(modes: str, faults: str = PAUSE) -> str:
    return toy(modes, faults=faults, store='disk = "32 MiB"\npersistence = "journal"', workload="keys = 1000")


CASES = named("blame", [
    Case("known-crash", PASS, allowing(KNOWN_CRASH, toy("panics", faults=PAUSE))),
    Case("known-crash-then-a-silent-one", FAILURE, allowing(KNOWN_CRASH, toy("panics then-aborts", faults=PAUSE))),
    Case("known-crash-then-a-new-one", FAILURE, allowing(KNOWN_CRASH, toy("panics then-panics-anew", faults=PAUSE))),
    Case("known-warning-then-a-new-crash", FAILURE, allowing(KNOWN_CRASH, toy("warns panics-anew", faults=PAUSE))),
    Case("known-warning-just-before-a-new-crash", FAILURE,
         allowing(KNOWN_CRASH, toy("warns-late panics-anew", faults=PAUSE))),
    Case("known-crash-and-lost-writes", VIOLATION, allowing(KNOWN_CRASH, toy("panics loses-tail", faults=KILL))),
    Case("known-outage-for-ever", NO_PASS, allowing("no-recovery", toy("never-returns"))),
    Case("known-violation-does-not-end-the-run", VIOLATION,
         allowing(STALE, toy("one-stale-key then-corrupts-it much-later", faults=PAUSE, workload=EVEN_KEYS), "--fail-fast")),
    Case("known-violation-on-every-key", NO_PASS | {"unknown"},
         allowing("register/stale-read", toy("stale-cache corrupts-late", faults=PAUSE, workload="keys = 4"))),
    Case("known-violation-on-one-key", PASS, allowing(STALE, toy("one-stale-key", faults=PAUSE, workload=EVEN_KEYS))),
    Case("new-violation-on-another-key", VIOLATION, allowing(STALE, toy("one-stale-key corrupts-cold-keys", faults=PAUSE, workload=EVEN_KEYS))),
    Case("known-violation-on-the-hot-keys", NO_PASS | {"unknown"},
         allowing(STALE, toy("stale-cache", faults=PAUSE, workload="keys = 100"))),
    Case("known-violation-hides-one-on-its-key", VIOLATION,
         allowing(STALE, toy("one-stale-key then-corrupts-it much-later", faults=PAUSE, workload=EVEN_KEYS))),
    Case("known-violation-hides-a-near-one-on-its-key", VIOLATION,
         allowing(STALE, toy("one-stale-key then-corrupts-it", faults=PAUSE, workload=EVEN_KEYS))),
    Case("known-violation-and-an-unreached-fault", INVALID,
         allowing(STALE, toy("one-stale-key", faults=script((0, 1, 'slow-disk = { nodes = "n1", by = "50ms" }')), workload=EVEN_KEYS))),
    Case("known-crash-and-a-broken-node", NO_PASS,
         allowing(KNOWN_CRASH, toy("panics n2-returns-broken", faults=script((0, 0.5, 'kill = "n2"'), start=5), store='serves = "all"'))),
    Case("exits-with-0", FAILURE, toy("exits-quietly", faults=PAUSE), fails_alone=True),
    Case("logs-that-its-host-is-full", FAILURE, toy("blames-host", faults=PAUSE), fails_alone=True),
    Case("fills-its-disk", PASS, small_disk("fills-disk")),
    Case("crashes-then-fills-its-disk", FAILURE, small_disk("panics fills-disk"), fails_alone=True),
    Case("fills-its-disk-then-loses-writes", VIOLATION,
         small_disk("fills-disk loses-tail", script((0, 0.3, 'kill = "n1"'), start=6))),
    Case("leaks-memory", FAILURE, toy("leaks-memory", faults=PAUSE, store='limits.memory = "128 MiB"')),
    Case("expects-every-exit", NO_PASS, toy("panics", faults=PAUSE, store="expected_exits = [{}]")),
])  # fmt: skip
