# K-201 Idle watchers' dead connections counted against `min_success`

Status: fixed.

A correct `watch` store with 1,000 workers at 150 op/s was `invalid` in 5 runs of 5. A worker chose to poll, and then waited about 7 s for its turn. A kill closed its connection meanwhile, and the poll was recorded as a refusal in fault-free time.

A watcher now takes its turn before it chooses its call, and polls a new watch at once if turns are over 200 ms apart. And in any model, a call on a connection that is known to be closed is not issued, since no request could leave.

Test: `as_root_idle_watchers_do_not_count_against_the_share_of_successes`.
