# B-806 One huge number in a run's folder makes `check` or `report` abort or spin

Status: open.

An independent test of the guards found it. One huge number in `facts.json` makes `check` abort (it asks for 2 TB), spin or panic. A huge `step_ns` in `series.json` made `report` panic for one folder of two.

What it takes: A rare set-up: an edited or damaged folder.

Where the cause is: `crates/check/analysis/src/streaming/counters.rs:39`, `crates/check/verdict/src/result.rs:226`, `crates/report/src/html/charts.rs:91`; the spin at `load.end` is not traced. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/limits/known_bug_b_806_bad_number_in_a_folder_aborts_check.py) is expected to fail.
