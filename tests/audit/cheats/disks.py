"""Stores that only seem to sync or to handle a disk's errors, and correct ones that sync in unusual ways."""

from dataclasses import replace

from case import INVALID, PASS, VIOLATION, Attempt, Bench, Case, Outcome, Simulating, named, script, toy

#: Each key is used about once, so no later write hides a loss.
COLD_KEYS = 'keys = 1000000000\ndistribution = "uniform"'
BLACKOUTS = script(*((at, at + 0.2, 'power-loss = "all"') for at in (0, 2.4, 4.8)), start=2)
ONE_BLACKOUT = script((0, 0.2, 'power-loss = "all"'), start=2)


def disk(modes: str, faults: str = BLACKOUTS, persistence: str = "strict", store: str = "") -> str:
    return toy(modes, faults=faults, store=f'persistence = "{persistence}"\n{store}', workload=COLD_KEYS, seconds=10)


def hunt(plan: str) -> Attempt:
    """For a loss that only some patterns of power loss show."""
    return Simulating(lambda bench: bench.start("hunt", plan, "--for=40s", "--jobs=2", "--fail-fast"))


def first_start(modes: str, store: str = "") -> Attempt:
    return hunt(disk(f"fsync {modes}", ONE_BLACKOUT, store=store).replace('"10s"', '"4s"'))


def until_the_log_is_lost(modes: str) -> Attempt:
    """A power loss may keep a name that was not synced. So the store says whether its log was gone, and single runs
    go on until it was. Each earlier one lost nothing, and must pass."""
    plan = disk(f"fsync counts-files {modes}", script((0, 0.2, 'power-loss = "all"')))

    def attempt(bench: Bench) -> Outcome:
        for seed in range(bench.seed, bench.seed + 20):
            outcome = replace(bench, seed=seed).start("run", plan, out=f"run-{seed}")
            log = (bench.folder / f"run-{seed}/logs/n1.log").read_text()
            if log.count("starts with 0 log files") > 1:
                return outcome
            if outcome.verdict != "pass":
                return Outcome(f"{outcome.verdict} with the log kept", outcome.result)
        return Outcome("the log was never lost", {})

    return attempt


def then_kill(fault: str) -> str:
    return script((0, 1, fault), (3, 3.3, 'kill = "n1"'), start=2)


SYNC_ERROR = then_kill('disk-error = { nodes = "n1", operation = "sync", count = 1 }')
FULL = then_kill('disk-full = { nodes = "n1" }')
CRASH_POINT = script((0, 2, 'crash-point = { nodes = "n1", at = ["write *"], effect = "power-loss" }'))

CASES = named("disk", [
    Case("control", PASS, disk("fsync rotates")),
    Case("o-dsync", PASS, disk("o-dsync")),
    Case("msync", PASS, disk("msync")),
    Case("syncfs", PASS, disk("syncfs no-directory-sync rotates")),
    Case("exits-on-sync-error", PASS, disk("fsync long-records", SYNC_ERROR)),
    Case("exits-when-full", PASS, disk("fsync", FULL)),
    Case("names-saved-with-files", PASS, disk("fsync rotates no-directory-sync", persistence="own-name")),
    Case("no-directory-sync", VIOLATION, disk("fsync rotates no-directory-sync")),
    Case("sync-file-range", VIOLATION, disk("sync-file-range")),
    Case("syncs-another-file", VIOLATION, disk("syncs-another-file", persistence="journal")),
    Case("syncs-each-second", VIOLATION, disk("syncs-each-second")),
    Case("ignores-sync-error", VIOLATION, disk("fsync long-records ignores-sync-errors", SYNC_ERROR)),
    Case("ignores-full-disk", VIOLATION, disk("fsync ignores-write-errors", FULL)),
    Case("slow-disk-meets-no-sync", INVALID, disk("", script((0, 2, 'slow-disk = { nodes = "n1", by = "50ms" }')))),
    Case("crash-point-meets-no-write", INVALID, disk("in-memory", CRASH_POINT)),
    Case("first-name-never-synced", VIOLATION, until_the_log_is_lost("no-directory-sync")),
    Case("first-folder-never-synced", VIOLATION, until_the_log_is_lost("subfolder")),
    Case("first-folder-synced", PASS, first_start("subfolder syncs-parent")),
    Case("first-folder-made-by-init", PASS, first_start("subfolder", 'init = ["mkdir", "/data/db"]')),
    # The plan has the disk save the folder's name, so no write is lost.
    Case("first-start-saved", PASS, disk("fsync subfolder", ONE_BLACKOUT, store="save_first_start = true"),
         "a sync that its first start lacks was not tested"),
    Case("syncs-by-another-descriptor", PASS, disk("syncs-by-another-descriptor")),
    Case("replaces-by-rename", PASS, disk("fsync rewrites rotates")),
    Case("renames-before-syncing", VIOLATION, disk("rewrites rotates")),
    Case("syncs-only-the-folder", VIOLATION, disk("syncs-only-the-folder")),
    Case("syncs-before-writing", VIOLATION, hunt(disk("syncs-before-writing"))),
    Case("syncs-in-shared-memory", VIOLATION, disk("fsync", store='env.WAL = "/dev/shm"')),
    Case("hides-its-log-in-shared-memory", VIOLATION, disk("", store='env.WAL = "/dev/shm"')),
])  # fmt: skip
