# B-901 Another tool's file passed although nothing was read

Status: fixed.

An independent test with public reports and files found it. A Jepsen set, counter, bank or register whose reads had all failed passed, since writes alone are always legal. Runs had a rule against that, and files were exempt.

Such a file is now `invalid` in every model, unless some reply that shows the store's state came after its first acknowledged write began (`history/src/foreign/output.rs`). So is a set, counter or bank with a key whose deciding reads all went unanswered.
The truth can't be known from such a file. Faultline's own format is unchanged, since its contract makes only a history with no `ok` operation `invalid`.

The test is `a_file_whose_writes_were_never_read_is_no_pass`. `a_jepsen_runs_folder_is_checked_and_the_summary_gives_lines` and `a_file_that_breaks_the_format_is_malformed` expected a pass of one unread write, and now have one read in its place.

The first attempt counted only the reads that reach the checker, and made legal banks and counters `invalid`, since their decoders judge most reads themselves. It also missed that a put's revision shows the store's state.
