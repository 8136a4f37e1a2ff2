# K-406 With `multiplex = true`, every request of `eventual` failed

Status: fixed.

The reference store can't tag a request with the prefix `STALE`. The adapter had a list of the models that may not share a connection, and `eventual` was missing from it.

It now decides by the prefix that it sends, so the two can't disagree.

Test: `a_weak_read_is_never_tagged`, in `adapters/tests/refstore.rs`.
