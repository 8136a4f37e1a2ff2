# D-679 The summary of `hunt --shrink` left out the failures that only shrinking found

Status: fixed.

A review of the code found it. Those failures were in `hunt.json` and in the progress lines, but not in the summary. It now has an `also` line for each, as that of `shrink` does.
The test is `the_summary_lists_a_failure_that_only_shrinking_found`.
