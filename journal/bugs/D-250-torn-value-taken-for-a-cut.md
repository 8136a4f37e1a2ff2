# D-250 A run passed although the store served torn values, because the Python library took them for replies that were cut off

Status: fixed.

A client kept each value as a JSON document, and the store returned only the first 20 bytes of four of them. `json.loads` failed with "Unterminated string", and the library answered `unknown`, since a store that dies
can leave any prefix of its reply. So did it for a value of zero bytes, which is no JSON, and for the `EOFError` of a torn `gzip` value. This was left over from [C-2](C-2-undecodable-value.md).

The library already watches the client's sockets. If the request received bytes and the connection has not ended, no reply was cut off, so JSON that ends early and an `EOFError` are now `unreadable`. So is a text with a NUL.

Test: `test_a_torn_value_in_a_whole_reply_is_not_taken_for_a_reply_that_was_cut_off` in `libraries/python/test_adapter.py`, with its controls.

Cost: a client that parses a single `recv`, and does not wait for the rest of a reply, now makes the run invalid where it lost replies unseen.

Go's library can't see a client's connections, and `io.ErrUnexpectedEOF` is the same value from a socket and from a decoder. A Go client that decodes values from a stream must return `Unreadable` itself. `json.Unmarshal` has an error of its own, which is unreadable.
The example in Go also called a reply with a damaged first byte unknown, and no longer does.
