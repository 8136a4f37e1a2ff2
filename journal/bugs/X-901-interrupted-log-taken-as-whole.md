# X-901 The log of an interrupted Jepsen run was taken as whole

Status: fixed.

An independent tester found it in four public Maelstrom logs of correct stores, each of which got `violation`. A run that is interrupted leaves only its log. The last read of a set or a counter there came during the load and may be stale, but was judged as a final read.

Fix: a log that has "Relative time begins now", or the message of Jepsen's shutdown hook, has a gap unless "Run complete" follows its operations (`foreign/source.rs`). A log with none of those messages, such as an excerpt, is read as before.

The same mistake was in Jepsen's table, which does not mark final reads. If every read after the last add timed out, the last answered read was judged as final. A value that it lacks is now `unknown`.

Tests: `the_log_of_an_interrupted_run_is_incomplete` and `a_tables_last_answered_read_may_be_stale_if_the_reads_after_the_load_timed_out`.

Cost: as in any file with a gap, a true violation in an interrupted log is not reported. The log's operations alone, without those messages, are still checked.
