# J-30 A finished copy that lost its manifest before a keeper listed it was removed

Status: fixed.

A review of the journal listed it, also as W-38. Such a copy may hold the only result with a violation.

Only the manifest showed that a copy was finished, until a keeper listed the copy as superseded and marked it with `.listed`. Whoever archives a run to a directory now stores that mark right after the manifest.
A keeper adds it to each copy that it restores, and at each sweep to any that has a manifest, which covers the copies of earlier builds.

Test, in the archive's simulation: `a_finished_copy_that_loses_its_manifest_before_it_is_listed_keeps_its_result`. It failed before the fix.

Cost: one empty file in each copy.
