# B-806 One huge number in a run's folder makes `check` or `report` abort or spin

Status: fixed.

An independent test of the guards found it. One huge number in `facts.json` makes `check` abort (it asks for 2 TB), spin or panic. A huge `step_ns` in `series.json` made `report` panic for one folder of two.

What it takes: A rare set-up: an edited or damaged folder.

The rules looped over every tick of an interval, and added up counts, from files that have no checksum. Trying extreme values in each number of two folders found ten ways to fail.

- The loops over a fault's window now cover only the ticks that the record has.
- `facts.json` and `series.json` are refused, with exit 2 and the file's name, if a number is outside what any run can have (`verdict/src/ranges.rs`). The other loops are bounded by the load, which may outlast its plan by at most 7 days.

Holding the stored plan to today's rules was rejected, since an earlier version's plan may break them.

The tests in `e2e/tests/check/damaged_numbers.rs` put seeded extremes in those two files and `result.json`, under limits on CPU time and memory. They cover only the fields that the four stored folders have. A number that is wrong and in range is still believed.
