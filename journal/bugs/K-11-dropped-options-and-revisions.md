# K-11 Options of `check RUN`, and revisions in a Jepsen export, were dropped silently

Status: fixed.

The check of a run read neither `--max-violations` nor `--memory`. An export to Jepsen's format left out the revisions, so a run with revision conflicts passed as a file.

`--max-violations` now shortens the list. `--memory` is refused for a run, with exit code 2 and the advice to use `--key-memory` and `--jobs`, since the check of a record has no
shared budget. So is a list of over 10,000. The export writes `:faultline/key-revision` and `:faultline/store-revision`, and the reader reads them.

Tests: `the_check_of_a_run_honours_or_refuses_each_limit` in `e2e/tests/tools/folders.rs`, and `jepsens_format_keeps_revisions` in `history/tests/history/round_trip.rs`.
