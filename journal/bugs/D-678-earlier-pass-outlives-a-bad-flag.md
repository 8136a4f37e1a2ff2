# D-678 A check with a bad flag left the last check's pass in its folder

Status: fixed.

A review of the code found it. `faultline check h.jsonl --out DIR --jobs many` exited with 2 and left the green `junit.xml` that was already there, as in [D-446](D-446-earlier-pass-outlives-a-missing-file.md). The parser had refused the command before anything knew its folder.
The verdict's files are now removed in that case too, if the folder is a check's own. A run's folder is never used twice, so no command changes one. The test is `a_check_with_a_bad_flag_leaves_no_earlier_pass_in_its_folder`.
