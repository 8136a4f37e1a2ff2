# D-736 The example clients for Patroni and Galera called every damaged reply unknown

Status: fixed.

A tester found it with `examples/patroni/client.py` and real PostgreSQL, behind a proxy that flipped a bit in a row's length or tag. The runs passed with 17 and 18 damaged replies.
Both examples listed their library's base class in `unknown_errors`, which [C-2](C-2-undecodable-value.md) warns against.

They now raise `Unknown` only for an error that the server sent, or a lost connection. Any other is unreadable. libpq reads in C and gives neither a lost connection nor a damaged reply a code, so the Patroni client tells them apart by the error's text.
If a version of libpq words a loss otherwise, the run is invalid.

The tests are in `libraries/python/test_examples.py`. They run the clients on stubs of their libraries.
