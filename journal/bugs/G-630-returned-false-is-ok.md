# G-630 The Python library took a returned `False` for success

Status: fixed.

An independent test of the clients found it. A `probe` that returned `False` confirmed an action that did nothing, and a `ready` that returned `False` was ready. `True` was unreadable.

The library took whatever was falsy for an answer with no fields. It now takes `False` from an operation, `ready`, `ack`, `action` or `probe` for `Unknown`, and `True` for an answer with no fields.
`prepare` and a group model's calls are left as they were: a `prepare` may end with a "create if absent" that returns `False`, and an own model's reply may be `false`.

Test: `test_a_returned_false_is_a_no_and_a_returned_true_is_a_yes`.
