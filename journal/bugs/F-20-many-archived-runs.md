# F-20 `fleet runs` failed for good once a team had about 75,000 archived runs

Status: fixed.

All of a team's entries were read in one reply, which may have 16 MiB.

`Coordinator::list_in_pages` reads a directory by the first character of its names, and splits a page that is refused by the next character. The command now makes 74 small reads where it made one.

Tests: `archived_runs_are_listed_although_their_entries_exceed_one_reply` in `e2e/tests/fleet/sizes.rs`, and `a_directory_that_fits_in_no_reply_is_read_in_pages` in `coordination/src/store/tests.rs`.
