# X-303 A private mapping never showed later writes

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** With no fault, a store that read through `MAP_PRIVATE` got a `violation`.
- **Cause.** The file was copied once, at `mmap`.
- **Fix.** The host maps the file's cached pages privately, and so gives Linux's own behaviour. Only code is still copied.
- **Test.** `mapped_files_robust_mutexes_and_the_stacks_limit`, which runs on Linux too.
