# G-29 A batch's summaries do not say that its runs passed at a fraction of the planned rate

Status: open.

An independent test of the clients and outputs found it. With `--seeds`, runs at 30 to 40% of the plan's rate are a plain "pass" in the batch's `summary.md`, `junit.xml` and `index.html`.

What it takes: plain use: the documented nightly job.

Where the cause is: crates/report/src/summary/markdown.rs:52. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/connectors/known_bug_g_29_summaries_of_a_batch_hide_a_short_rate.py) is expected to fail.
