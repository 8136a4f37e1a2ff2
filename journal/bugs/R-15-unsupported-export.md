# R-15 An export that is not supported exited with 70, and emptied `--out`

Status: fixed.

`faultline export --to jepsen` truncated its file before the writer refused a group model, and the refusal counted as a failure of the tester.

The model is now checked first, and the refusal exits with 2. Every export is written as a draft and renamed when it is whole, so no failure harms an earlier file. Only a
pipe, a device or one of the command's own descriptors is written in place. An export that is killed leaves a hidden `.draft-*` file.

Test: `an_export_that_fails_leaves_the_earlier_file` in `e2e/tests/tools/folders.rs`.
