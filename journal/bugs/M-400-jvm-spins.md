# M-400 A simulated JVM spun for ever, and the run was invalid

Status: fixed. An independent tester found it too, as X-313.

Two of the first six simulated runs of ZooKeeper's example plans ended with "ran for 10s of CPU time with no system call". The compiler's thread had been switched out at a call
while it was replacing a method. A Java thread then looked that method up again and again (`SharedRuntime::handle_wrong_method`), and nothing took the processor from it.

The atomic instructions of a process that generates code are now counted, and every 4,096th ends a time slice. [The journal](../simulator-exactness.md#the-jvm) has the options.
The test is `a_wait_that_counts_its_turns_beside_generated_code_is_preempted_exactly`.
