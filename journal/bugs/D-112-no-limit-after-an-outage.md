# D-112 After an outage of a machine, a store could take minutes to recover and still pass

Status: fixed.

On starved cores, a store that hung for 24 s against a limit of 2 s passed. The nemesis had taken the machines for lost, which ended its wait for the store. Once they answered again it healed everything and waited for readiness,
and tried again each time that the limit passed, for 90 s or more. Nothing recorded those misses.

An outage is a fault, so the store has one whole limit after it. If it is not ready by then, although its nodes run and its network is connected, the run is now `invalid`. The nemesis still waits, since the rest of the run may show a violation.
The store is not blamed, since an outage may be a worse fault than the plan allows.

A store that was already down when the outage began, and is ready within one limit after it, still passes. A correct store that the outage had interrupted in its recovery looks the same.

The test, with its control, is `a_store_that_misses_its_limit_after_an_outage_does_not_pass`.

Cost: a correct store that needs longer than `ready.heal` after an outage, as to fill an empty disk, makes the run invalid.
