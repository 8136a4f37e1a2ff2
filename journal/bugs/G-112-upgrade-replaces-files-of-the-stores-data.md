# G-112 An upgrade replaced the unchanged files of a data directory that the image had seeded

Status: fixed.

An independent test of the fix of [G-42](G-42-upgrade-keeps-old-var.md) found it. Both images had their own `/var/lib/db/id`. The upgrade replaced that and kept the store's log, and the store was blamed for refusing the mixture.

G-42's fix decided whose a file is one file at a time. The rule is in `sandbox/src/inside/ownership.rs`: a change belongs to whoever made it, and a seeded directory in which the store has changed a file is the store's as a whole, as a volume would be. A directory with a program in it or below is an installation, and is still replaced.

| Rule | Fails for |
| --- | --- |
| Keep all of `/var` | A store that is installed there (G-42) |
| Keep each changed file | A seeded data directory |
| Keep each directory that was written in, as the finder proposed | An installation with a pid file, and a data directory's untouched subdirectories |

`db/id` beside the store's `db/wal/` looks just like `app/settings` beside its `app/data/`, and no tester can tell them apart. Such a file is replaced, so that no pass rests on an old build. The node records a deviation, so a crash or hang is `invalid` and says to declare the volume.

Saved disks had the same mistake. They left out a data directory's unchanged files, and the later run took those, and any that the store had removed, from its own image. Such a directory is saved whole, and replaces the image's.

That fix caused [G-204](G-204-upgrade-keeps-the-old-build.md), since a seeded `id` can't be told from a script either. So a directory outside any volume is kept only if both images seed it alike. The finder's case is then `invalid` and says to declare the volume, with which it passes.

The tests are in `sandbox/tests/faults/upgrades.rs`. `an_upgrade_that_replaces_what_may_be_data_is_a_deviation` failed before the fix.

Cost: seeded data in the same directory as the store's program is still replaced with no doubt: no volume could separate the two either.
