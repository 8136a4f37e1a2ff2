# B-902 A counter was blamed when its final reads went unanswered

Status: fixed.

An independent test with public reports and files found it. Only an `:ok` could mark a read as final. If every final read timed out, the earlier reads were held to the bounds, and a stale one was a `lost-write`.

The mark is now taken from the invocation or from any completion, and such a file is `invalid`, by [B-901](B-901-never-read-passes.md).

The test is `a_counters_earlier_reads_do_not_count_if_its_final_reads_go_unanswered`.
