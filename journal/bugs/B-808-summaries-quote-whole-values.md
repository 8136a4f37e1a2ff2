# B-808 Summaries quoted whole values, and could have many megabytes

Status: fixed.

An independent test of the guards found it, and reported: With values of 1 MiB in a history file, `summary.md` has 5 MB, `junit.xml` 21 MB and stdout 3 MB. GitHub takes a summary of 1 MiB.

Where the cause is: `crates/check/checker/src/diagnosis.rs:37` quotes the value, and `crates/report/src/summary/{markdown,junit}.rs` don't clip explanations. Line numbers are those of the build that was tested.

Fix: a value is shown by its first 1,000 characters and its length. The witness in `result.json` has all of it.

Test: `an_explanation_quotes_only_the_start_of_a_long_value`, which failed before the fix.
