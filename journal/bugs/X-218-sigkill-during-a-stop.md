# X-218 A store that ended by SIGKILL at a restart passed

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** At a `restart` action, a store answered SIGTERM with its own SIGKILL, or hung until its supervisor sent one. Both passed.
- **Cause.** While a stop had been requested, each engine accepted any status that a signal to stop can give, SIGKILL and SIGQUIT among them.
- **Fix.** Both engines ask `ExitStatus::is_graceful`. A forced end is noted as at any other time, and is attributed by its sender. The tester's own kill of a store that does not stop is still no exit.
- **Tests.** `only_success_or_the_signal_itself_is_an_orderly_answer_to_sigterm`, and `a_server_that_its_supervisor_kills_during_a_stop_has_crashed`.
