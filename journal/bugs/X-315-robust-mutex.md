# X-315 A robust mutex's owner died unnoticed

Status: fixed.

- **Found by** an independent tester, and by a review as X-955.
- **How it showed.** A store that takes a lock over from a killed worker got `no-recovery`.
- **Cause.** `set_robust_list` was refused, in the belief that glibc then refuses such a mutex. On x86-64 it does not.
- **Fix.** The list is emulated. A kill runs in another real process, which can't read the victim's memory, so each thread's list is noted at each of its traps (`process/robust.rs`).
- **Cost.** A read of 24 bytes at each trap.
- **Test.** `mapped_files_robust_mutexes_and_the_stacks_limit`, which runs on Linux too.
