# B-709 A script counted although its steps ran in the wrong order

Status: fixed.

An independent test of the faults found it. A kill was to follow a crash point. The crash point had not fired by its `within`, so the kill ran from 2.7 to 3.0 s. The crash came at 4.3 s, both were confirmed, and the run passed. In the planned order the store crashes.

`STEP.start` is reached when its wait times out, so that a script always ends, and nothing recorded that timeout.

A required step that takes effect after its `within` or its deadline has a `deviation` in the journal, if any time counts from its start. That run of the script does not count, and is retried up to three times. The journal's format gains that optional field. The test is `a_step_that_takes_effect_after_those_that_were_to_follow_it_is_tried_again`.

Counting every overlap from a crash point's firing was considered and rejected. A script may rightly arm a crash point at a fixed time, and then restart a node or heal a partition to provoke it. A script that needs the crash first says so with `crash.start`. A trigger that never fires is still not retried: the run is `invalid` after one attempt.
