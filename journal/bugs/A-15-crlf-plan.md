# A-15 A plan that was saved with CRLF kept the carriage returns in its multi-line strings

Status: fixed.

A shell then took each for part of a word, and the store did not start. 18 of 58 examples were affected. TOML leaves the line endings within a string to the parser, and ours keeps them.

`Plan::parse` now replaces CRLF first. An escaped `\r` is kept.

Test: `every_example_means_the_same_when_saved_on_windows` in `plan`.
