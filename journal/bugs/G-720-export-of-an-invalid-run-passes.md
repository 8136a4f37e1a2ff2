# G-720 The export of an invalid run passes `check`

Status: fixed.

An independent test left it as a lead, and another reproduced it as G-670. A cancelled run with no final reads was `invalid`, and so was one with unreadable replies, and `faultline check` passed the export of each. The operations alone show neither: an unreadable reply is recorded as an unknown outcome.

An export now carries the run's first reason for `invalid`: as `invalid` in the trailer of JSON Lines, and as `:faultline/invalid` in EDN. Such a file is `invalid` unless it has a violation. So is the export of a run that has no result.

The test is `the_export_of_a_run_that_is_invalid_or_has_no_result_does_not_pass`. A script that expected such an export to pass now gets 5. A store failure is not carried, since a file's verdict says nothing of crashes.
