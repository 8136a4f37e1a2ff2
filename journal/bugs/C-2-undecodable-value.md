# C-2 A run can pass if its adapter hangs at a damaged value, or takes it for an ordinary error

Status: open.

A store served three values with one bit flipped. An adapter in Python either raised a `UnicodeDecodeError`, or passed on a lone surrogate that the driver's JSON parser refused. Either way the read was
recorded as unknown, which is always legal. No rule looked at why an outcome was unknown. The built-in adapters did the same with a reply that they could not decode, and Kafka's called a batch with a bad checksum a failed poll.

The driver now parses answers lossily, so such a value is a violation. Any reply that still can't be passed on is `Failure::Unreadable`, or `unreadable` in the protocol. That, a program that exits or breaks the protocol while an operation
is waiting, and any panic in a driver are *client failures*. The driver commits them to the coordination store, where they outlive it and the controller, and it does not answer `Close` before they are there.
One of them makes the run invalid. The load goes on, since a violation may still be found. `faultline-verify` refuses a pass with one.

Tests: `as_root_a_damaged_value_that_is_not_unicode_is_a_violation`, `as_root_a_crash_at_a_damaged_value_is_no_pass_although_the_drivers_and_the_controller_are_lost`,
`a_panic_in_a_client_is_committed_before_the_driver_ends`, and the Python library's own.

Costs: one crash of an adapter during an operation now costs a run its pass. The protocol has a fourth outcome, which an older Faultline takes for a protocol error, and `facts.json` has `client_failures`.

Two more cases passed with three damaged values each: a reply whose damage broke its JSON, and a client that called `sys.exit`, which ends only its thread. The Python library now calls both `unreadable`.
JSON that is only cut off stays unknown, since a correct store leaves that when it is killed. The tests are `test_damaged_json_is_unreadable_and_json_that_was_cut_off_is_unknown` and `test_a_client_that_calls_exit_has_lost_its_reply`.

What is left: an adapter that calls a decoding error `unknown` is still believed. The Python library does so for other errors, such as the `ValueError` of `base64.b64decode`, and Go's for any that is not marked.
The client libraries of NATS and RabbitMQ report a broken frame as a broken connection. A run also passed when the client's call never returned from a damaged value.
Calling every such error or hang a lost reply would make ordinary runs invalid: a closed connection raises the same errors in a simple client, and a paused store hangs one that has no timeout.
The test is `as_root_known_bug_c_2_a_damaged_value_that_the_adapter_calls_unknown_is_no_pass`.
