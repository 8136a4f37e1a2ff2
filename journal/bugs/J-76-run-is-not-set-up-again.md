# J-76 A run that loses both clocks, or never gets a controller, is not set up again

Status: open.

A review of the journal found it. A run ends with no pass if both controllers take over 15 s to start, if a launch's replies are lost and neither started, or if both clocks are lost. One whose etcd is lost while it is saved is `incomplete`.

No fix has been tried. The run's timeline is lost with both clocks, and a new clock [must not lead](A-14-new-clock-beats-the-standby.md) without it. So the run would need a segment on a new timeline, whereas the clocks and every time in the run's state outlive a segment. `known_bug_j_76_a_run_survives_the_loss_of_both_clocks` is expected to fail.
It loses both clocks' machines, and the simulated run ends with no verdict. Whether the controllers were on those machines too was not checked. With only the two clocks' processes killed, that run passes.
