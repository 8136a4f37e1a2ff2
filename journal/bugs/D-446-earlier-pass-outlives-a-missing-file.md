# D-446 A check of a missing file left the last check's pass in its folder

Status: fixed.

A tester of the tools found it. `faultline check missing.jsonl --out DIR` exited with 2, and CI would then publish the green `junit.xml` that was already there. The folder was cleared only once the history was open.
The verdict's files are now removed in that case too, if the folder is a check's own. The test is `a_check_of_a_missing_file_leaves_no_earlier_pass_in_its_folder` in `e2e::check`.
