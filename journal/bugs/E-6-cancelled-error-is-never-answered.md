# E-6 The Python library never answered a request that raised `CancelledError`

Status: fixed.

A review of what we assume of other systems found it. Since Python 3.8 that error is no `Exception`, so it passed every handler, and a correct store's run was `invalid` for a hung adapter.

The library now answers whatever is raised, and closes the client. A `CancelledError` is `unknown`, and any other such error is `unreadable`.

Tests: `test_a_request_that_the_clients_library_cancels_is_unknown` and `test_every_request_is_answered_whatever_its_client_raises`.

Cost: a client library that cancels its requests at a damaged reply hides the damage.
