# J-76 A run that loses both clocks, or never gets a controller, is not set up again

Status: open.

A review of the journal found it. A run ends with no pass if both controllers take over 15 s to start, if a launch's replies are lost and neither started, or if both clocks are lost. One whose etcd is lost while it is saved is `incomplete`.

No fix has been tried. `known_bug_j_76_a_run_survives_the_loss_of_both_clocks` is expected to fail.
It loses both clocks' machines, and the simulated run ends with no verdict. Whether the controllers were on those machines too was not checked. With only the two clocks' processes killed, that run passes.
