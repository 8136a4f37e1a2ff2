# G-47 One damaged log left a whole archived run with a single copy

Status: fixed.

An independent test of the operator's tools found it. One keeper was lost, and the other had a flipped bit in one log. No second copy was ever committed, so the later loss of that keeper lost the violation's result, record and evidence.
Meanwhile all 6 other machines had been given a copy with no manifest, which no fetch uses.

A copy was good or worthless. A new keeper wrote the manifest, and joined the keepers, only if every file had arrived.

A copy with a good manifest and some bad files is *partial*. A machine that could make only such a copy writes the manifest and joins the keepers, and goes on repairing it. If no keeper has a good copy, replication keeps two partial ones, and stops there.
No machine prunes on the strength of a partial copy.

Test: `a_run_that_has_lost_one_file_for_good_keeps_two_copies_of_the_rest`.

Cost: an agent of an earlier build takes a keeper that answers "partial" for a silent one. An archive from before entries had the manifest's hash is still copied only whole.
