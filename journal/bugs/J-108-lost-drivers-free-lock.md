# J-108 A free lock that a lost driver was refused is not retried

Status: fixed.

A review of the design found it, in what [D-701](D-701-lost-driver-takes-its-failing-keys.md) left. The checkers list a lost driver's failed writes, and `busy` is an answer, so such a lock is not listed.

To retry every part that the driver had logged as waiting was considered, and not built. The driver may have been granted the lock just before it was lost, and a lease may outlast its `ttl` by any amount, so a correct store would be `invalid`.

So the checkers follow each lock's holder through the record, by the driver's own rule (`live-check/src/refused_locks.rs`). They keep the last 64 locks that each driver was refused while nobody could hold them, and drop one at a grant or an unknown acquire.
Those of a lost driver are retried with its failed writes, until they are granted. The test is `a_lock_that_a_lost_driver_was_refused_is_listed_only_if_it_is_free`. It replaces the test of the open bug, which had no operations, and so could not tell a free lock from a held one.

Cost: a checker keeps about 40 bytes for each lock that may still be held. A refusal that overlapped the lock's last release is retried too.

No test runs the whole path from the record to the retry. That each 32 keys have a limit of their own is no wrong answer: nobody can know when a key recovered that nobody was asking for.
