# D-254 An export to `/dev/stdout` was overwritten by its own summary, and emptied a file that it was appended to

Status: fixed.

`faultline export --out /dev/stdout > FILE` exited with 0, and the line "wrote 460 operations" had replaced the start of the header. Through a pipe that line came after the export. With `>> FILE` the file's earlier contents were lost.

[R-15](R-15-unsupported-export.md) writes in place to the command's own descriptors. It opened the path afresh and truncated it, and then printed the summary on the same stdout.

An export to stdout now goes through the command's own descriptor, and the summary goes to stderr, as text even with `--json`. Nothing that is written in place is truncated.

Test: `an_export_to_stdout_is_the_whole_export_and_nothing_else` in `e2e/tests/tools/folders.rs`.
