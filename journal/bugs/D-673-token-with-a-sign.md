# D-673 etcd's lock adapter took `+7` and `007` for token 7

Status: fixed.

A tester of the clients found it by reading. A resource whose bytes had been changed in that way was recorded as intact, since Rust's parser accepts both forms.
Only the bytes that a client writes are now a token, and any others are recorded as a token that nobody wrote. The test is `only_the_bytes_that_a_client_writes_are_a_token`.
