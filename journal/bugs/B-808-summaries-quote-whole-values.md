# B-808 Summaries quote whole values, and can have many megabytes

Status: open.

An independent test of the guards found it. With values of 1 MiB in a history file, `summary.md` has 5 MB, `junit.xml` 21 MB and stdout 3 MB. GitHub takes a summary of 1 MiB.

What it takes: Large strings in a history file.

Where the cause is: `crates/check/checker/src/diagnosis.rs:37` quotes the value, and `crates/report/src/summary/{markdown,junit}.rs` don't clip explanations. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/limits/known_bug_b_808_summaries_quote_whole_values.py) is expected to fail.
