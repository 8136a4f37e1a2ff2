# F-13 One damaged manifest failed fetches, although the other copy was whole

Status: fixed.

With one wrong digit in one copy's manifest, 14 of 50 fetches failed. The fetch chose the longest manifest, or the last to arrive, and checked both copies against it.

The run's entry now has the manifest's hash, and a manifest with any other is ignored and restored. An entry of the earlier format has no hash, so each different manifest is tried in turn.

Test: `one_damaged_manifest_fails_no_fetch_and_is_restored_in_either_format` in `agent/src/archive/simulation/cases.rs`.
