# D-465 The Python library reused a client before it had encoded its answer

Status: fixed.

A review of the code found it. `call` returned a client to the pool, and `call_in_session` released its session, before the answer was encoded. If the answer held a buffer that the client reuses,
the next request could overwrite it, and a correct store would seem to return another key's value.

Both now copy the answer first. The test is `test_an_answer_is_copied_before_its_client_can_take_another_request`.

Cost: each answer is encoded twice and decoded once.
