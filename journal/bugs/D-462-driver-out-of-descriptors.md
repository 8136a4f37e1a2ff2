# D-462 A driver that ran out of file descriptors got a correct store blamed

Status: fixed.

A tester of the verdicts found it, with `ulimit -n 1024` and 1,500 workers on one driver. Idle connections to four nodes held every descriptor, so 60,000 attempts to connect to the fifth failed, and the verdict was `store-failure`.

The pool kept 4 idle clients for each worker whatever the limit, and every error of connecting counted as the node's.

Idle clients now get at most half of the descriptors. And the driver notes a failure of its own, which withdraws a missed recovery, if connecting fails with `EMFILE`, `ENFILE`, `ENOBUFS`, `ENOMEM` or `EADDRNOTAVAIL` in the words of Rust, Python or Go.
Some client libraries hide the cause, so it also does if it can't open a file just after any request has failed.

The tests are `a_lack_of_file_descriptors_is_the_drivers_own_failure_and_a_refused_connection_is_not`, `idle_clients_leave_file_descriptors_for_new_ones` and `only_a_local_error_of_connecting_is_the_testers`.

Cost: one `open` for each failed request. A store that really did not recover gets `invalid` if a driver ran out of descriptors or ports meanwhile.
