# E-3 etcd got `late-expiry` after an election, in spite of `faults_extend`

Status: fixed.

A review of what we assume of other systems found it. With an election timeout of 3 s and a kill of all nodes at the load's end, the settled reads still found values.
A new leader restarts each lease at its full time plus an election timeout, and those reads wait only for `ttl` plus `max_lateness`.

With `faults_extend`, a settled read that finds a value now asks etcd how long its lease has left. Until that time and `max_lateness` have passed, the read fails and is made again. Only the first answer about a lease
counts, and for at most 50 s, which is etcd's longest election timeout. So a lease that never runs down is still a `late-expiry`.

Test: `a_lease_gets_the_time_that_it_first_had_left_and_no_more` in `adapters`.

Cost: with `faults_extend`, an etcd that lengthens a lease by up to 50 s for no reason, and says so, passes.
