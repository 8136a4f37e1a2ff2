# Y-205 The host's end of an adapter program could cost a run its verdict

Status: fixed, but for a SIGTERM that can't be seen.

- **Found by** an independent tester.
- **How it showed.** A SIGKILL before the answer to `hello` ended the run with "lacks the lock model". A SIGTERM to a JVM was taken for a crash at a damaged reply.
- **Cause.** Any end at `hello` was taken for a program of protocol version 1. Only SIGKILL was looked for, and the BPF programs that count signals did not know the program's first task, which is forked before they are attached.
- **Fix.** A program that the host ends at `hello` is started again. The first task is watched from its first fork, and an exit with 143 after a SIGTERM from outside counts as the host's doing. Any other exit does not, since the program may have carried on and crashed later.
- **Tests.** `a_program_that_the_host_ends_at_hello_is_not_said_to_lack_its_model`, and `as_root_the_hosts_sigterm_to_an_adapter_is_an_incident`.
- **Cost and limits.** Without BPF, or with another exit code, the run is still `invalid` if the program owed an answer.
