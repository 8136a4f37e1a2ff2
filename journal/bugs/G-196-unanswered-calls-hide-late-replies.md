# G-196 Unanswered calls keep a built-in adapter from reading a late wrong reply

Status: fixed.

- **Found by** an independent test of the fix of [J-7](J-7-built-in-adapters-read-nothing-after-the-timeout.md).
- **How it showed.** Ten reads that were never answered took every place for calls past their timeout, so three late, damaged replies went unread, and the run passed.
- **Cause.** The places are few, because each needs a connection, and a store may limit those ([A-2](A-2-idle-clients-lock-out-the-probe.md)).
- **Fix.** A node that has answered a later request has a spare place for each worker (`driver/src/overtime.rs`). Those calls are closed as soon as the node refuses a new connection or its first request, and when the load is paused.
- **Rejected.** Letting the newest call take the oldest's place. Ten unanswered calls after the damaged reply would hide it just as well.
- **Test.** `calls_that_a_serving_node_never_answers_leave_places_for_others`. The finder's script no longer shows the bug.
- **Cost.** Up to twice as many connections, for 3 s, to a node that answers only some requests.
- **The bound remains.** A node that answers nothing keeps its few places, and one that serves can still fill the spare ones. Any further call is closed at its timeout, so no client gets its reply.
