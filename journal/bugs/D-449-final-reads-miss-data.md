# D-449 The final reads overwrote a weakly read key before they read its replicas, and skipped a transaction group's last write

Status: fixed.

A tester of the core found both. One node of a toy store had a damaged copy of a retired key, which it served until the key was next written. Under `weak-reads`, 4 runs of 6 passed.
The final read asked one node, wrote its marker, and only then asked the others. And a group of transactions writes one more key as it retires, which no read after the last heal covered.

After the last heal, each replica of a register is now read before the marker is written, and a group's reads include that key.
The tests are `as_root_each_copy_of_a_weakly_read_key_is_read_before_the_marker_replaces_it` and `as_root_the_write_with_which_a_group_of_transactions_retires_is_read` in `e2e::cheats`.

Cost: a weakly read register's last final read makes one more call for each replica, which is 9 calls in place of 6 on three nodes.
