# L-600 A driver with few workers lost the client through which a cut-off node served stale reads

Status: fixed.

[G-772](G-772-reserved-readers-hold-every-connection.md)'s fix brought [G-643](G-643-libraries-lose-their-readers.md) back. At its limit of connections, a library gave a node's last reader to a write or to the question of who leads, which then hung and lost it.
With one worker that was every write. The libraries' tests show it: a node that lets nobody in was never read again. No whole run was made.

- **Fix.** The libraries keep `$FAULTLINE_SPARE_READERS` readers beyond the limit, which is 1, as the built-in adapters do. While the load is paused the store may be out of connections, so the process that serves then is started with 0, and is replaced when the load goes on.
- **Not taken.** A field in each request would need no new process, but a copy of the Python library that a team has shipped fails at an unknown field.
- **Tests.** `test_a_driver_with_one_worker_keeps_a_reader_of_a_node_that_lets_nobody_in` and its Go twin, and `the_process_that_serves_was_told_whether_the_load_is_paused`.
- **Cost.** One more connection to a node from each driver, and one more start of the program after each pause.
