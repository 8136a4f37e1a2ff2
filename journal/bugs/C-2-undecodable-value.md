# C-2 A run passed although the store served a damaged value, because the adapter could not carry it

Status: fixed.

A store served three values with one bit flipped. An adapter in Python either raised a `UnicodeDecodeError`, or passed on a lone surrogate that the driver's JSON parser refused. Either way the read was
recorded as unknown, which is always legal. No rule looked at why an outcome was unknown. The built-in adapters did the same with a reply that they could not decode, and Kafka's called a batch with a bad checksum a failed poll.

The driver now parses answers lossily, so such a value is a violation. Any reply that still can't be passed on is `Failure::Unreadable`, or `unreadable` in the protocol. That, a program that exits or breaks the protocol while an operation
is waiting, and any panic in a driver are *client failures*. The driver commits them to the coordination store, where they outlive it and the controller, and it does not answer `Close` before they are there.
One of them makes the run invalid. The load goes on, since a violation may still be found. `faultline-verify` refuses a pass with one.

**The libraries.** The first fix listed the errors that mean damage, and missed the rest, such as the `ValueError` of a checksum. The default is now the other way round: an error is `unreadable` unless
[something explains it](../../docs/reference/adapters.md#in-python-go-or-java). A simple client raises the same errors at a closed connection, so the Python library wraps `socket.recv` to see whether the call's last read found the connection's end.
At first any end excused an error. That hid all damage from a client that always reads to the end, as in HTTP/1.0, and the first reply after a reconnection. Now an end that follows some bytes is no excuse for a kind of request
that also reads to the end when it succeeds. A TLS socket was not watched, so a kill made such a client's run invalid.
Excusing an error whenever a fault overlapped it was rejected. A store serves damage mostly just after a fault, and a pooled connection that a kill closed fails long after it.
An adapter ships its own copy of the library, and earlier copies answer `unknown` with the exception's name. So the driver itself takes an `unknown` that begins with `UnicodeDecodeError` for unreadable.

**The built-in adapters.** The clients for NATS, AMQP and PostgreSQL turn a broken frame into a closed connection, and Kafka's adapter retried after one. Such a frame is now reported from the connection itself.
`async-nats` tells only its log, so a `tracing` layer listens for that event, and a test fails if a new version words it otherwise. NATS's replies with damaged JSON or base64 are unreadable.
An AMQP frame with a length beyond the agreed limit is logged elsewhere, and was missed at first.

**A call that never returns.** An operation that a program has not answered 5 s after its timeout is reported when the program is killed as hung, and when the run ends. A paused store also hangs a client that has no timeout, so the
verdict excuses the wait if one episode lasted from the timeout to its middle. TCP retransmits within twice the length of a cut.

**Limits.** An adapter that answers `unknown` to a damaged reply, and does not say why, gives the same lines as an honest one whose correct store answered that read with an error. So does a client that raises a plain `RuntimeError`
at the damage, or whose `unknown_errors` has its library's base class. Likewise a damaged length looks like a store that stalls in the middle of a reply, and a hang within a long fault like a client with no timeout whose request the store dropped.
A `SIGKILL` of the program during an operation still makes a run invalid: the kernel and `systemd-oomd` end a program that way if a reply makes it run out of memory, and a shell around it turns the signal into an exit code.

Tests: `as_root_a_damaged_value_that_is_not_unicode_is_a_violation`, `as_root_a_damaged_value_that_the_adapter_calls_unknown_is_no_pass`,
`as_root_a_damaged_value_at_which_the_client_raises_any_error_is_no_pass`, `as_root_a_damaged_value_at_which_the_client_hangs_is_no_pass`,
`as_root_a_crash_at_a_damaged_value_is_no_pass_although_the_drivers_and_the_controller_are_lost`, `a_panic_in_a_client_is_committed_before_the_driver_ends`, `adapters/tests/broken_frames.rs`, and each library's own.
The control is `as_root_a_client_that_raises_any_error_at_a_closed_connection_control`.

Costs: one crash of an adapter during an operation costs a run its pass. An adapter on either library must name its store's own errors, or a run in which the store answers with one is invalid, with a reason that says what to add.
That is an [exception to what is stable](../../docs/stability.md#exceptions). A client that always reads to the end of its connection must raise `Unknown` at a reply that is cut off, unless that is JSON.
The protocol has a fourth outcome, which an older Faultline takes for a protocol error, and `facts.json` has `client_failures`. A run whose program has an operation overdue ends up to 5 s later.

A store that misses its recovery while a driver can't decode its replies now makes a run `invalid` with an earlier library too, where it was a `store-failure`. The adapter may be at fault, so [C-12's rule](C-12-adapter-crash-blames-store.md) applies.
`as_root_a_store_that_is_not_ready_control` used such a store, and so relied on this bug. Its store now refuses every request, and the old case is a test of its own.
