# X-909 A Jepsen log with no operation was told to add Faultline's header

Status: fixed.

An independent tester found it in 66 public logs of runs that failed in their set-up. Only an operation showed a file to be a log, so these were read as Faultline's JSON Lines.

Fix: any of Jepsen's messages shows it, and the refusal says that the log has no operation. A log made with `--logging-json`, and a table saved with commas, semicolons or quotation marks, each get advice of their own. A log with over 1 MiB of set-up is now read.

Test: `a_refusal_says_what_the_file_is`.
