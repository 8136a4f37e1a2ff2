# K-800 After a fault, a driver with no idle worker may issue no write for seconds

Status: fixed.

The outside audit found it, with a correct register store that takes 30 ms for each operation, `workers = 8`, `rate = 0` and an even mix. That plan has 8 drivers of one worker each. In one run no write was issued in seconds 6 to 7 and 11 to 15 of the load, though the last fault was healed at about 5 s.
The run passed with far fewer writes than its mix says. With a limit of 100 ms on latency it was `invalid`, since the probes that waited behind the reads counted against it.

- **Cause.** The reads after a fault went before the load, and were limited only to a third of the workers, rounded up. That is all of one worker, and a sweep of 2,048 reads then takes a minute.
- **Fix.** Once as many of those reads have left in a row as may be in flight, the load has the next turn. One worker alternates, and a driver of 100 lets one operation in after 34 reads. With no rate, an ordinary read that is left out no longer uses up the load's turn.
- **Test.** `writes_and_probes_go_on_while_a_recovered_node_is_reread`, on the paused clock, replaces the script. Without the fix, one worker sent no write in the last second, ten seconds after the fault.
- **Cost.** A driver with one worker takes twice as long over a sweep.
