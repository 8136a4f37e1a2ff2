# G-29 A batch's summaries did not say that its runs passed at a fraction of the planned rate

Status: fixed.

An independent test of the clients and outputs found it, and reported: With `--seeds`, runs at 30 to 40% of the plan's rate are a plain "pass" in the batch's `summary.md`, `junit.xml` and `index.html`.

Where the cause is: crates/report/src/summary/markdown.rs:52. Line numbers are those of the build that was tested.

Fix: `summary.md`, `junit.xml` and `index.html` have each run's headline.

Test: `the_summaries_say_at_what_rate_each_run_passed`, which failed before the fix.
