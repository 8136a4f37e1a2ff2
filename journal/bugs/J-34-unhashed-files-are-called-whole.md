# J-34 A fetch that reaches no keeper calls damaged logs whole

Status: open.

A review of the journal listed it, also as W-42. [The leader's own hashes](D-712-no-keeper-no-hashes.md) leave out the logs, which grow, and the recorders' files, whose frames have checksums. If the leader could not write its hashes, no file has one.

A hash of each log's beginning, with its length, would cover the logs. A folder with no hashes could be read by the verifier instead. No fix has been tried.

Its test, `known_bug_j_34_a_damaged_log_is_named`, is expected to fail. It shows only the logs.
