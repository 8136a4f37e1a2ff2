# K-2 A Jepsen export that was cut short blamed a correct store

Status: fixed.

The export said in its first entry that the queues were drained, and nothing marked its end. Cut at the end of a line, the file of a passing run checked as lost writes on
50 keys of 50. A cut before a violation would have passed.

An export now ends with a `:nemesis` entry whose `:faultline/entries` counts the entries before it. A file that has an export's first entry or its last, and does not end with the right count, has a gap.
A first version looked only for the first entry, so an export that had lost its beginning counted as whole.
The file also gets its name only once it is whole.

This changes the format. An export by an earlier version has no count, and can't be told from one that was cut short, so it now checks as `incomplete`. Export the run again.

Test: `an_export_in_jepsens_format_that_has_lost_whole_lines_has_a_gap` in `history/tests/history/round_trip.rs`.
