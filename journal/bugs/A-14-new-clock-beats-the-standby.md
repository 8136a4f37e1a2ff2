# A-14 A new reference clock beat the standby, and could not carry the time on

Status: fixed.

If the reference was lost while its standby stalled for 0.3 s, the replacement won the election. It had never exchanged a timestamp with the old reference, so it exited, and so did each replacement after it.

A clock that finds an epoch now campaigns only once it has synchronized. If both clocks are lost at once, the replacements wait, and the run ends when the controller gets no time.

Test: `a_clock_that_has_never_heard_the_reference_does_not_campaign` in `clock-sync`.
