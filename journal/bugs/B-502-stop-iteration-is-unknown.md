# B-502 The Python library took a `StopIteration` for an unknown outcome

Status: fixed.

An independent test of the clients found it. A client called `next()` on a torn value, and runs with over 40 of those passed. Python replaces a `StopIteration` that leaves a coroutine
with a plain `RuntimeError`, which the library takes for a deliberate `Unknown`.

The library now classifies the error that was replaced, so the run is `invalid`.

Test: `test_every_request_is_answered_whatever_its_client_raises`.

Cost: none.
