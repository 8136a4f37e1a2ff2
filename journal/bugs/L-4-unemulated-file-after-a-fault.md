# L-4 A simulated store that needed an unemulated file only after a fault was blamed

Status: fixed.

- **Found by** reading the emulator's `/proc`.
- **How it showed.** A store that reads a file of `/proc`, `/sys` or `/dev` only when it recovers found it missing, and exited. Its control has no faults, so that passed, and the run was a `store-failure`.
- **Cause.** A control was taken to clear the whole emulator, and it clears only what it used.
- **Fix.** The simulator lists every such path that a guest looked up. If the failed run has one that its control lacks, the failure stays a lead, and the reason names the path. A hunt tries it on the real engine.
- **A wrong guess:** that only stores look for such files. `mkdir` looks for SELinux in three places, so a start-up script that ran it only after a kill turned a real crash into a lead. `/proc/filesystems` is now emulated, which ends that search, and three paths that real nodes lack too are not listed.
- **What lost.** Ending the run at such a lookup: Go, glibc and the JVM make several at each start. Only naming the files in a note: the store would still be blamed. Noting the first missing name: `/sys/kernel` at a start would cover every file below it.
- **Cost.** A store whose crash handler reads such a file gets `invalid` for a real crash in a simulation. A store that does without a file at its first start, and needs that same file later, is still blamed.
- **Test.** `a_crash_is_not_blamed_on_a_store_that_looked_for_an_unemulated_file_only_after_a_fault`.
