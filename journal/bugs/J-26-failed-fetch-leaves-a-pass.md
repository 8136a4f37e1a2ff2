# J-26 A fetch that found a damaged file failed, but left a pass in its folder

Status: fixed.

A review of the journal listed it. CI and `faultline report`'s index read `result.json` and `junit.xml`, and not the fetch's exit code. A pass that the fetch [refused for its record's missing manifest](D-713-unfinished-pass-without-its-record.md) stayed too.

Such a fetch now moves the result to `superseded/result.json`, and removes the report and the CI summaries. So does one that ends with any other error while it copies. A failure stays where it is, since a damaged file does not disprove it.

Tests: `a_fetch_that_finds_a_damaged_file_leaves_no_pass`, and a new assertion in the tests of `e2e/tests/fleet/endings.rs` that attach to a run with no manifest. Both failed before the fix.

Cost: none.
