# D-480 Behind `sh -c`, a restart killed the server, and was confirmed as a stop by SIGTERM

Status: fixed.

A tester of the faults found it, with `sh -c "helper & server & wait"`. A store that saves its data at SIGTERM got a violation in a plan with no kill, and one that has a segmentation fault at every SIGTERM passed.
Init signalled only the first process, took the shell's death for an orderly stop, and killed the rest at once.

The store now runs until its last process has ended. Init sends SIGTERM to each process that it inherits: first to the server on the store's port, or to whatever stands between the two, and after the server's end to the rest.
The server's status is judged as under any supervisor. A signal to every process at once was rejected: it reaches PostgreSQL's workers past their server, and ends the reader of `server | tee` before the server has logged its stop.

The tests are `a_server_gets_the_sigterm_that_its_wrapper_dies_of_and_its_status_counts` and `a_store_is_terminating_until_the_last_of_its_processes_has_ended`, in `sandbox/tests/faults/lifecycle.rs`.

A second tester found that this fix blamed a correct store that exits with an error at a second SIGTERM. Init sent one if the wrapper had passed the first on without waiting, or if the server renamed itself as it stopped.
Init now signals a process again only if it runs another program. If a wrapper has a handler for SIGTERM, its server is left alone for a while. If init has to signal it then, its exit with an error is in doubt, and the run is `invalid`.
The tests are `a_server_gets_no_second_sigterm_if_its_wrapper_passes_the_first_on_or_it_renames_itself` and `a_server_whose_wrapper_catches_sigterm_gets_one_in_the_end_and_its_exit_code_is_then_in_doubt`.

A helper that ignores SIGTERM now makes each restart take 10 s. The server was at first left alone for only 5 s, and killed 5 s later, which got a correct store blamed until [D-580](D-580-slow-stop-behind-a-wrapper.md) was fixed.
Of a process that does not listen on the store's port, only a hardware exception is judged. [D-622](D-622-helper-segfault-at-a-restart.md) says why.
