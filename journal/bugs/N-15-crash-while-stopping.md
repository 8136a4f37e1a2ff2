# N-15 A crash during a `restart` action was taken for an orderly stop

Status: fixed.

After a `restart`'s SIGTERM, every exit but five signals was orderly. That included 139 from a shell whose server had died of `SIGSEGV`, and a Go
panic's 2. A supervised server was not watched at all while it stopped.

Now only status 0 and the signals to stop are orderly, as they are under a supervisor, and the server is watched to its end. Any other exit is judged
like the rest, so `expected_exits` can declare it.

Tests, in `crates/platform/sandbox/tests/faults/lifecycle.rs`: `only_success_or_the_signal_itself_is_an_orderly_answer_to_sigterm` and
`a_server_that_crashes_on_sigterm_is_seen_behind_a_wrapper_that_succeeds`.

That blamed NATS 2.10.20 and 2.10.23, which always answer SIGTERM with status 1. A failed flush often ends with 1 too, so that status makes the run
`invalid`, with a reason that says how to declare it. The test is `exit_code_1_in_answer_to_sigterm_is_no_store_failure_and_passes_only_if_declared` in
`tests/e2e/tests/runs/lifecycle.rs`.

Cost: a store that answers SIGTERM with status 1 by design must declare that to pass, as it must to systemd.
