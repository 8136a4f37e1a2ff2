# J-27 A folder of an early build can show a pass that it should not

Status: fixed.

A review of the journal listed three cases, the first also as W-35. The third is fixed, and the first two can't be.

- A pass that was archived unfinished, trimmed and archived again [has the same files as a finished one](D-713-unfinished-pass-without-its-record.md), so nothing can tell them apart.
- An early check of a run [has the marker of a run's own folder](D-737-stale-pass-around-a-check.md). A refused check can't withdraw the first without deleting the second's only verdict.
- A record of version 1 or 2 [names no run](R-11-record-of-another-run.md), so another run's was taken on trust. The folder's `result.json` copied its count of operations from the true manifest, so a record with another count is now all gap (`Record::of_result_in`).
  The drivers' last reports were not used, since they may lag, and a true record would then be refused.

The test is `an_early_record_of_another_run_is_a_gap`. Another run's record with the very same count is still taken for the folder's own. `check` can't pass either, since those versions did not collect the last crashes.
