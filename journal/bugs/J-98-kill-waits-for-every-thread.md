# J-98 A kill at a crash point came later the more threads the server had

Status: fixed.

A review of the journal found it, in the cost of [D-623](D-623-server-answers-a-power-loss.md): 2 ms with no extra threads, 11 ms with 200 and 62 ms with 2,000.
Before a kill, init read the `status` of every thread to learn whether the server had begun to exit. At a line of the log it read them twice more, once only to name the processes.

A process's end wakes all its threads, so the look now stops at the fourth that is asleep with no SIGKILL pending (`sandbox/src/inside/processes.rs`). The other two looks stop at the first live thread.
Killing first was rejected, since the server could then exit in answer to another process's death, which is D-623.

The test is `a_look_at_a_live_process_reads_few_of_its_threads` in that file. It counts reads, since a test of the time would fail on a busy machine.

The report also said that `log: *` may fire after its `nth` event. It does so only to pass over a fatal message, and [D-484](D-484-crash-point-at-a-panic-message.md) shows that no black-box tester can avoid both that and a hidden crash.
