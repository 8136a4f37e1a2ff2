# J-108 A free lock that a lost driver was refused is not retried

Status: open.

A review of the design found it, in what [D-701](D-701-lost-driver-takes-its-failing-keys.md) left. The checkers list a lost driver's failed writes, and `busy` is an answer, so such a lock is not listed.
`known_bug_j_108_a_free_lock_that_a_lost_driver_was_refused_is_listed` in `live-check` shows it.

To retry every part that the driver had logged as waiting was considered, and not built. The driver may have been granted the lock just before it was lost, and a lease may outlast its `ttl` by any amount, so a correct store would be `invalid`.
The checkers would have to follow each lock's holder, as the driver does.

No test runs the whole path from the record to the retry, either. That each 32 keys have a limit of their own is no wrong answer: nobody can know when a key recovered that nobody was asking for.
