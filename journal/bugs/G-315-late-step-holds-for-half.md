# G-315 A late step held for half of its time

Status: fixed.

This is one clause of W-12, from a review of the documents. A step's time ran from its cue, so a pause of 4 s whose order took 1.9 s to arrive held for 2.1 s, and counted.

A step of the plan's own required scripts holds for its whole length after its injection, less 250 ms. That margin keeps an ordinary injection from shifting the steps that follow. A drawn fault's length is only a draw, and half of it still does.

The test is `a_step_whose_injection_is_late_still_holds_for_its_whole_time` in `nemesis`.

Each new test was seen to fail with the fix taken out.
