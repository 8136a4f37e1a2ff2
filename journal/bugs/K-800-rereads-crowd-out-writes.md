# K-800 After a fault, a driver with no idle worker may issue no write for seconds

Status: open.

The outside audit found it, with a correct register store that takes 30 ms for each operation, `workers = 8`, `rate = 0` and an even mix. In one run no write was issued in seconds 6 to 7 and 11 to 15 of the load, though the last fault was healed at about 5 s. The drivers sent about 230 reads a second meanwhile.
The probable cause is that the rereads after a recovery take every worker of a driver that has few. With 40 workers, with a rate of 500, or with no fault, the run passed.

The run used to be `invalid`, since no write succeeded in time. Now the nemesis asks for a write, so it passes, with far fewer writes than its mix says. With a limit of 100 ms on latency it was `invalid` in every run, since the probes that waited behind those reads counted against it.

A fix would give the rereads a share of a driver's requests, and not of its workers.

Test: `tests/known-bugs/load/known_bug_k_800_rereads_crowd_out_writes.py`.
