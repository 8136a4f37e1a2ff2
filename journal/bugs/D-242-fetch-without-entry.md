# D-242 After etcd was rebuilt, a fetch brought one of a run's finished attempts, and said nothing of the others

Status: fixed.

With no entry to go by, a fetch took the attempt with the most copies, and of those the latest. If another finished attempt had a different result, it was left out and the fetch exited with 0.
`fleet fetch --archive` then archived the one result, and the other appeared only once a keeper had listed it.

A fetch of a run with no entry now asks every machine for its attempts, and puts what the finished ones add under `superseded/`, as it does for a bucket.

The test is `a_fetch_with_no_entry_brings_the_result_of_every_finished_attempt`, in `agent/src/archive/simulation/other_attempts.rs`.

With no entry nothing says which machines have copies, so one on a machine that is away is still not named. Cost: one more request to each machine, and the folder is hashed once for each attempt.
