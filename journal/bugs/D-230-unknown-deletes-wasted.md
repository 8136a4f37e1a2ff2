# D-230 A correct store's long register was `unknown` if the checker spent an unknown delete that it needed later

Status: fixed.

It showed in generated histories with `cas` whose unknown deletes had all taken effect: 6 of 6 were unknown, for the memory limit, although the check of the whole key passed them. A window that has no order by itself is given the key's
pending deletes, and the order that the checker finds may use more of them than it must. A later return to `null` then had none left, in the first pass and in the second.

The second pass now checks such a window again with one delete fewer, for as long as it has an order (`follow/order.rs`). The cost is at least one more search for each window that uses a pending delete, and only in a key that got stuck and is too long to hold.

The test is `a_long_register_with_no_unknown_delete_to_spare_passes` in `analysis/tests/further`. `a_long_register_that_lacks_one_unknown_delete_is_violated` is its control.
