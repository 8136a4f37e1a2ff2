# W-36 An ended segment was lost with the one machine that had it

Status: fixed.

The design of segments admitted it, and the controller's simulation reproduced it. The leader's machine is lost for good just as the leader has ended a segment. The run of a correct store is then `incomplete`, and the segment's witnesses are gone.

The standby began to copy a segment's folder only once the fresh cluster was set up. By then the recorders, from which a successor could have made the folder again, had been stopped.

The leader stays in the saving phase until a controller on another machine has synced the folder. Until then a successor checks the segment again from the recorders. The standby's copy is in `work/segments/N`, and is linked into `segments/N` once its agent has set its own files aside.
Copying to the top of the standby's folder would have needed no second step, but a copy that finished late would have put one segment's result among the next one's files.

Test: `an_ended_segment_outlives_the_machine_that_ended_it`.

Cost: a fresh cluster waits for the copy, and that time counts against `tester.max_extension`. The wait ends after 30 s and 1 s for each 5 MB, and the result then lists it as an event.
