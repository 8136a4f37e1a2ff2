# D-501 `fleet drain --wait` could call a machine idle as a run took it

Status: fixed.

A tester of the fleet found it by reading the code. A grant read which machines were drained, and then committed on the condition that no other grant had come between. A drain that came between
was not noticed. `fleet drain --wait` then saw no claim on the machine and returned, the grant landed, and a rolling upgrade would restart an agent under a run.

A grant now also requires the revision of `last-drain`, which every drain already rewrote, and reads it before the members. So either the grant lands first and the drain waits for its run, or the grant chooses again.

The test is `a_machine_that_is_drained_during_a_grant_is_not_granted`. The cost is one more read each time that a waiting run asks for its turn. An agent of an earlier build still grants without the condition.
