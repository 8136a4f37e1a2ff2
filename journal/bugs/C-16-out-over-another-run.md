# C-16 `run --out` could write over another run

Status: fixed.

The command looked whether the folder was empty, and claimed nothing. A fleet's run leaves its folder empty until it ends, so a second command accepted the same
`--out`, and its pass replaced the first run's violation. `--out missing/../earlier` also passed, because the look failed and the folder was then taken to be new.

`Claim` in `cli/src/claim.rs` creates the folder first, then locks a marker file in it, and looks again under the lock. The lock lasts as long as the command. `run`,
`hunt`, `check`, `fleet attach`, `fleet fetch` and `fleet up` all use it. A folder with nothing but an unlocked marker counts as empty. A run's folder now has the file
`.faultline`, and must be on a file system that has `flock`.

Tests: `a_folder_has_one_claim_at_a_time_although_it_is_still_empty` in `cli/src/claim.rs`, and `a_path_through_a_missing_folder_does_not_reach_an_earlier_run` in `e2e/tests/tools/folders.rs`.
