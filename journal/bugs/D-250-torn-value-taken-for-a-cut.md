# D-250 A run passed although the store served torn values, because the Python library took them for replies that were cut off

Status: fixed.

A client kept each value as a JSON document, and the store returned only the first 20 bytes of four of them. `json.loads` failed with "Unterminated string", and the library answered `unknown`, since a store that dies
can leave any prefix of its reply. So did it for a value of zero bytes, which is no JSON, and for the `EOFError` of a torn `gzip` value. This was left over from [C-2](C-2-undecodable-value.md).

The library already watches the client's sockets. If the request's last read gave bytes, no reply was cut off, so JSON that ends early and an `EOFError` are now `unreadable`. So is a text with a NUL.

Test: `test_a_torn_value_in_a_whole_reply_is_not_taken_for_a_reply_that_was_cut_off` in `libraries/python/test_adapter.py`, with its controls.

The first fix took every connection for open until a `socket` had read its end, and so made some runs of a correct store invalid. A read that fails at a reset or a timeout is no end, and some libraries turn it into an `EOFError` or an empty read.
Under `asyncio`, a socket reads only the bytes of TLS's `close_notify`. Both now count as a cut. An `EOFError` on an open connection is also treated like any other error, so its cause or `Client.unknown_errors` can explain it.
Tests: `test_a_reply_that_a_reset_or_a_timeout_cut_off_is_no_torn_value`, `test_the_end_of_a_connection_is_seen_through_the_tls_of_asyncio` and `test_an_eof_error_on_an_open_connection_is_unknown_only_if_something_explains_it`.

Cost: a client that parses a single `recv`, and does not wait for the rest of a reply, now makes the run invalid where it lost replies unseen.

Go's library can't see a client's connections, and `io.ErrUnexpectedEOF` is the same value from a socket and from a decoder. [D-441](D-441-go-torn-value-is-unknown.md) later made it unreadable. `json.Unmarshal` has an error of its own, which is unreadable.
The example in Go also called a reply with a damaged first byte unknown, and no longer does.
