# D-735 The Python library called a damaged HTTP chunk size unknown

Status: fixed.

A tester found it with `examples/adapters/etcd.py` and real etcd, behind a proxy that flipped a bit in the size of a chunk. The run passed with 31 damaged replies, each `unknown: IncompleteRead`.
A client built on `requests` passed with a damaged status line too, which [D-350](D-350-go-malformed-http-is-unknown.md) had fixed only for Go.

`http.client` raises `IncompleteRead` for a size that it can't parse, and the library took that class for an I/O error with no evidence of a cut. Every error of `requests` is an `OSError`, whatever it wraps.

A parse error of `http.client` anywhere among an error's causes now makes the reply unreadable, unless the last read in the request's thread found the connection's end or failed.

Cost: a client that reads HTTP in another thread makes the run invalid at a reply that is cut off, unless it raises `Unknown`.

The test is `test_malformed_http_is_unreadable_whatever_wraps_it_unless_it_was_cut_off` in `libraries/python/test_adapter.py`. Its controls are the prefixes of a reply.
