# D-738 A healthy NATS cluster with many busy streams was never ready

Status: fixed.

A tester found it with `nats-log`, 16 topics and 2,000 op/s, and with `nats-stream`, 100 queues and 5,000 op/s. After a `client-cut` of 500 ms the run ended in a store failure, "only 1 replicas have caught up", while over 99.6% of operations succeeded.

NATS calls a follower `current` only if it has all that the leader has applied at that instant, and under writes the one that the quorum did not need is often an entry behind. The adapters wanted every follower of every stream
or consumer to be current in one pass, and began again at any miss.

Each stream or consumer is now asked up to 100 times, 5 ms apart, until each follower has been current once. To accept a small lag would be quicker, but would hide a follower that is stuck. `nats-log` also gives each request about
a stream the plan's timeout, from 1 s to 3 s, where it gave 1 s.

Cost: a check of readiness that fails for a follower that is behind takes at least 0.5 s.

The test is `followers_that_take_turns_to_be_behind_have_caught_up`, and its control is `a_follower_that_is_never_current_has_not_caught_up`.
