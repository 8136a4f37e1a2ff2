# G-162 Machines pruned the last good copy of a run whose archived files were damaged

Status: fixed.

An independent test of the operator's tools found it. The record's objects were emptied in the bucket within `--keep`. The run's machines compared only the files' names, and deleted their own copies. Two damaged copies in directories had the same effect.

No machine now prunes a run until the archive's contents have been hashed (`agent/src/archive/upkeep.rs`). If each machine did that, a run with 1,000 machines would be read 1,000 times.
So the first notes its check in the run's entry, and the others rely on that for half of `--keep`. They still check the names themselves.

Test, in the archive's simulation: `no_machine_prunes_a_run_whose_archive_has_a_damaged_file`. It failed before the fix.

Cost: each run is read once more from its bucket, or by each of its two keepers, and its entry is written twice more. The entry has the new field `checked`, which earlier builds ignore.
