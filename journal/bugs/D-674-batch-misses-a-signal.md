# D-674 A batch missed a SIGTERM between two runs, and could pass

Status: fixed.

A tester of the tools found it. A SIGTERM came while the first run's report was being written. The second run went on for its whole length, and the batch exited with 0, in 4 of 5 tries.
The report blocks the one runtime thread, so the signal had not been delivered when the batch looked for it. It was delivered before the next run had begun to listen.

The batch now listens during each run, and cancels it. The test is `an_interrupt_between_two_runs_ends_the_batch`.
