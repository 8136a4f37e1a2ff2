# J-84 A deviation can make a later, real crash or hang invalid

Status: fixed.

A review of the journal found it (also W-79). [A deviation](../deviations.md) holds until the store stops, since a store may act on a wrong result at any later time. Windows of 100 ms, 2 s and 10 s were tried first, and blamed correct stores.
No run passes by this. It probably covers PostgreSQL under `clock-rate`, which has not been tried.

No black-box tester can do better there, since it can't see whether the store has kept a wrong result.

One part could be narrowed. Before Linux 6.15 init did not learn how an untraced child had ended, so one that ended well passed its deviation on to the others. On such a kernel init now traces a process from its first deviation.
The test is `as_root_before_linux_6_15_a_child_that_ended_well_passes_no_deviation_on`.
