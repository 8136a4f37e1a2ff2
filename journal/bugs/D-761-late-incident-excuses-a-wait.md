# D-761 An incident late in the final reads could excuse a read that had missed its limit before it

Status: fixed.

A tester of [D-728's fix](D-728-incident-excuses-any-wait.md) found it. With a limit of 4 s, a key refused its final reads for 25 s, and a node's init was frozen from 16 s on. The run passed 4 times of 4.

The drivers reported how long their slowest request had waited, and not when. So the controller had to allow for any wait that the incidents could account for. A first fix only cut that allowance from 60 s to 10 s.

Each long wait is now an event with its times, and an outage closes the recovery window from when its machine was last seen to be well. So only the part of a wait within the outage is excused ([the design](../availability.md)).

Tests: the four cases on outages in `verdict/tests/golden/scripts/availability/final_reads.txt`.
