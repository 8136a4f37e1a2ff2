# R-14 One file name aborts `check`, `export` and `faultline-verify`

Status: fixed.

In a record with no manifest, an empty file named `s4000000000-00000000-0000000000-1.frames` made each command allocate 128 GB, for a host of every
number up to that one.

A run has no more streams than it can have workers, which is 2^20. A file name with a higher number is now ignored, and a manifest with one is
refused, which makes the record incomplete.

The tests are `a_file_name_with_an_impossible_stream_number_is_ignored` and `a_manifest_with_an_impossible_stream_number_is_refused`, in
`record/tests/record/hostile.rs`.
