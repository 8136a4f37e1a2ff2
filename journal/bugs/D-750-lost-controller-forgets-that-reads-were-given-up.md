# D-750 A run could pass although its final reads were given up, if the controller was then lost

Status: fixed.

A tester of the final reads found it. The store refused every final read of one key for 55 s, with limits of 30 s, and the leading controller was killed after 33 s. The run passed, and was invalid without the kill. A queue's drain showed the same.

Once the reads are given up, the controller has the drivers replace their clients and forget their failures, to find out whether the store is to blame. It committed the problem only after that. Its successor read again, and saw only the wait since the drivers forgot.

The controller now commits that the reads were given up, and why, before it investigates. A successor reads again as before, since that may show a violation or a store failure, and then reports the problem.
The problem is dropped if the nemesis restarts nodes that were owed that. At first a successor also dropped it after any incident. A tester of the fix showed that an expected exit then let the run pass, so a successor never does now.

A review of what else only memory holds after the load found one more input: that a key took no write in the last retries. The controller held that until the end of the final reads, so the loss of both it and that driver erased it. It is now committed before the final reads, with the fix of [D-701](D-701-lost-driver-takes-its-failing-keys.md).

Test: `final_reads_that_were_given_up_rule_out_a_pass_although_they_succeed_for_the_next_controller`, in the controller's simulation.

Cost: one commit each time that the reads are given up. If the controller is lost during such a restart, the run is `invalid`.
