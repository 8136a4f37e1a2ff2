# G-21 The Python library took a read of 0 bytes for a closed connection

Status: fixed.

An independent test of the clients found it. A store tore values to 0 bytes, the client called `recv(0)` and failed to decode the result, and the run passed.
Any error after the end of a connection is `unknown`.

A read that asks for nothing is now ignored, on sockets and on asyncio's streams.

Test: `test_a_read_of_no_bytes_is_not_the_end_of_a_connection`.

Cost: none.
