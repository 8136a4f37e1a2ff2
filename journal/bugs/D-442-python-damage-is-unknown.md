# D-442 The Python library called three more kinds of damaged value unknown, and the run passed

Status: fixed.

A tester of the clients found it, with real Redis behind a proxy that damaged 1 value in 100. Each of these passed:

- A flipped bit in the first byte of a JSON value, since a text that did not begin with `{` was taken for an error page.
- A torn JSON value that another thread or a C library had read, since seeing no read at all counted as a cut. That is [D-250](D-250-torn-value-taken-for-a-cut.md)'s own case.
- A flipped bit in a `bz2` value, since `bz2` raises an `OSError`.

The library excused an error unless it had evidence of damage. It now needs evidence of a cut: a read in the request's thread that found the end or failed. An `OSError` that is plain and has no number, or that a `zlib.error` caused, is no I/O error.

Tests, in `libraries/python/test_adapter.py`: `test_a_whole_reply_that_is_no_json_from_its_first_byte_is_unreadable`, `test_a_torn_value_is_unreadable_although_another_thread_read_it` and `test_a_decompressors_error_is_no_io_error`.
Two older tests parsed each prefix of a reply with no connection, and now read it from one that ends. A third asserted that an error page is unknown, which was this bug.

Cost: a client makes the run invalid if it parses an error page as JSON, or if it parses a reply that was cut off in another thread. The example for etcd did the first, and now checks the status.
