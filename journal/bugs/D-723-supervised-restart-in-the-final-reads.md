# D-723 A run passed although a server that its supervisor restarted lost a key after its final read

Status: fixed.

A tester of the core found it. The node's command was a restart loop, and its server exited as the plan expected during the final reads. It came back without a key that had been read, and 2 runs of 2 passed.

[D-603's fix](D-603-restart-during-the-final-reads.md) counted only the starts that the nemesis made. Every exit that the nemesis sees now counts as a start too.

Cost: a supervised server that exits in all three passes of the final reads makes the run `invalid`, as any other does.

Test: `a_server_that_its_supervisor_has_restarted_counts_as_a_start_for_the_final_reads` in `nemesis/tests/excuses`, which failed without the fix.
