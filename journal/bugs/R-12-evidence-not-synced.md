# R-12 A finished run's evidence is not synced

Status: fixed.

After a power loss within 30 s of a run's end, `result.json` said `pass`, but `evidence/terms.json` was empty and the certificates were gone.

Neither those files nor their folder were ever synced. `RunDir::save_result` now syncs the evidence before it writes the result, and the controller
syncs it again once it has gathered the checkers' files, before the run is done.

The test is `runs finished::as_root_the_evidence_survives_a_power_loss_just_after_the_run`, which reads the folder from the block device. The cost is
one sync of the certificates at the end of a run.
