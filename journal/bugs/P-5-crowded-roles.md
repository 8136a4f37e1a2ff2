# P-5 Replacements crowd onto one machine, and then one loss ends the run

Status: fixed.

On three machines, two recorders were killed 6 s apart. All three ended on one machine, and the drivers never had a quorum again. Both controllers,
and both clocks, came together in the same way.

Any lost role made its machine suspect for 20 s, and suspects were left out before the search for a machine without a role of the same kind. Nothing
moved a role back.

A controller, a clock or a recorder now prefers a machine that has merely lost a role, if its agent answers within 500 ms, to one that has a role of
its kind. A machine on which a role failed to start, or exited with an error, is still avoided. If a controller or a clock had to share a machine, the
standby is stopped once another machine is free, and is replaced there. Recorders are never moved, since one may hold a frame's only copy. Instead a
recorder's slot stays empty while filling it would leave the recorders on fewer machines than `copies`.

The simulation's tests are `roles_that_are_killed_in_quick_succession_never_share_a_machine_with_their_kind` and
`roles_that_an_outage_put_on_one_machine_return_to_separate_ones`.

On a small fleet, the probe can delay replacements by 500 ms when a machine dies.
