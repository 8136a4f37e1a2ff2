# J-84 A deviation can make a later, real crash or hang invalid

Status: open.

A review of the journal found it (also W-79). [A deviation](../deviations.md) holds until the store stops, since a store may act on a wrong result at any later time. Windows of 100 ms, 2 s and 10 s were tried first, and blamed correct stores.
No run passes by this. It probably covers PostgreSQL under `clock-rate`, which has not been tried.

One part could be narrowed. Before Linux 6.15 init does not learn how an untraced child has ended, so one that ended well passes its deviation on to the others.
`as_root_known_bug_j_84_before_linux_6_15_a_child_that_ended_well_passes_no_deviation_on` in `sandbox/tests/faults/exits.rs` shows that, on an imitation of such a kernel.
Tracing the child would give its status, and has not been tried: tracing is itself a cause of deviations.
