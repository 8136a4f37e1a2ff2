# K-503 Data that a second SIGTERM lost was blamed on the store

Status: fixed.

Init can't tell whether a wrapper has passed SIGTERM on, so after 10 s it sends its own. Many servers then exit without saving. Only the exit code was put in doubt.

The signal now counts as a kill that nobody planned, as the forced stop of any slow store does. So it withdraws later violations only if the plan's own faults could not have killed that node.
The tests are two cases of `verdict/tests/golden/scripts/attribution/kills.txt`, and `a_server_whose_wrapper_catches_sigterm_gets_one_in_the_end_and_its_exit_code_is_then_in_doubt`.
