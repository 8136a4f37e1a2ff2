# B-504 `conform` accepted a client that answers `ok` at a timeout

Status: fixed.

An independent test of the clients found it. One client ignored a write's errors, and another took a read's for a miss. Both conformed, and their runs blamed memcached.
`conform` lost only the replies to writes, after which an `ok` may be right: the client may have asked the store.

It now also loses requests, of reads too, in silence and by closing the connection. Nothing reaches the store meanwhile, so an `ok` is made up. Dequeues, polls, aborts, a log's `open` and new ids are left out, since a correct
client may answer those by itself.

Tests: `an_error_that_is_ignored` and `a_hidden_retry_or_an_ignored_error_of_a_blind_write_in_a_group_model` in `conform`.

Cost: `conform` takes about one timeout longer for each kind of request.
