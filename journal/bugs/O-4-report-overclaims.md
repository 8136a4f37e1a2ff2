# O-4 The report of a pass said "no stale read" of a store that served them

Status: fixed.

The sentence under the headline depended on the verdict alone. So a pass at the level `stale`, or at `snapshot-isolation`, claimed what that level does not promise. An incomplete run in which the store had
crashed was told that it proved nothing about the build.

If the model has a level, the sentence now names it and claims only its promises. An incomplete run with a store failure says not to trust the build.

Tests: `a_pass_claims_only_what_its_level_promises` and `a_gap_does_not_excuse_a_store_failure` in `report/tests/pages/content.rs`.
