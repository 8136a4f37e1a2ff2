# G-150 A healthy NATS across regions is `invalid` under `nats-log`

Status: fixed.

- **Found by** an independent test of the clients, with regions 75 or 110 ms apart and the default timeout. The final polls timed out.
- **Causes.** A poll of one replica creates consumers until one lands there, and a poll that timed out lost that work. A send's attempt was abandoned after a third of the timeout, which is less than a write takes.
- **Fix.** A placement goes on for up to 10 s after its poll has ended, and leaves its consumer for the next poll. After a slow one, twice as many consumers as there are nodes are created side by side. A send awaits its earlier attempts beside the next.
- **Tests.** `a_poll_of_a_replica_gets_the_consumer_that_came_too_late_for_an_earlier_poll` and `the_acknowledgement_of_a_send_counts_although_the_send_has_been_repeated`. The finder's script no longer shows the bug.
- **A failed attempt.** Keeping the late consumer was not enough: the run was still `invalid`. A round of failing final polls probably outlasts the 5 s for which an idle consumer is trusted.
- **Cost.** A poll that times out during a placement keeps its connection for up to 10 s.
