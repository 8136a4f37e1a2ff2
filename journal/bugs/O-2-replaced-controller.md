# O-2 A replaced controller overwrote `result.json` in the bucket

Status: fixed.

The bucket took 20 s over one upload. The controller was killed, its standby checked and archived the run, and then the old upload landed. After pruning, no fetch succeeded.

The fence was checked once, before the upload and its retries, and both controllers wrote the same names. A request that has been sent can't be fenced, so the fix is that of
[O-1](O-1-bucket-outage.md): each attempt has its own name. The commit that names the attempt is now fenced by the controller's lease, where it was a plain write, and succeeds only
if the run is not archived yet. A successor that finds the run archived does not check it again, since part of the record may have been lost meanwhile.

Tests: `an_upload_of_a_replaced_controller_that_lands_late_spoils_nothing` in `e2e/tests/fleet/buckets.rs`, against moto, and `a_controller_that_is_replaced_during_its_uploads_commits_nothing` in `agent/src/archive/simulation/cases.rs`.
