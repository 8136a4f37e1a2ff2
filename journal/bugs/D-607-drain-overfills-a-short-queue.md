# D-607 A correct at-least-once queue with a small length limit was blamed

Status: fixed.

A tester of [D-602's fix](D-602-key-fails-as-the-load-ends.md) found it, but it is older. A queue that holds at most 5 messages got `store-failure` in 4 of 4 runs: "no enqueue of k0 succeeded within 4s, although the load had ended".

The drain did empty the queue first. But it then enqueued all 8 markers before it dequeued any, so the sixth was refused for ever. Canaries and fillers were sent in the same way.

Now, if some of these enqueues fail and none is accepted for 250 ms, the drain sweeps the queues that still lack one, and goes on (`driver/src/drain/probes.rs`). Each message is registered before that sweep, so a canary's first delivery is still left unacknowledged.
The limit still runs from the last enqueue that was accepted.

The tests are `a_queue_need_not_have_room_for_all_the_probes` and `a_queue_need_not_have_room_for_all_the_fillers`. The control is `an_empty_queue_that_refuses_the_probes_is_not_drained`.

Cost: 250 ms and one sweep each time that the queues fill. A sweep makes no room in a queue that is full of hidden messages, so if they stay hidden for longer than `store.ready.heal`, the run can't pass, and the store may be blamed ([D-704](D-704-hidden-canary-keeps-a-queue-full.md)).
