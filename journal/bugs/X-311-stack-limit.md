# X-311 A raised `RLIMIT_STACK` was ignored

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A recovery that needed 16 MiB of stack was a `store-failure`, by SIGSEGV.
- **Cause.** The limit was only noted, and the stack always had 8 MiB.
- **Fix.** The stack follows the limit at `execve` and when that is raised, up to 1 GiB. Limits on memory, on CPU time and on the size of files were ignored too, and now end the simulation by name.
- **Test.** `mapped_files_robust_mutexes_and_the_stacks_limit`, which runs on Linux too. And `a_limit_that_is_not_enforced_ends_the_simulation`.
