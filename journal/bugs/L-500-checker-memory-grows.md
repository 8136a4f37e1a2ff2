# L-500 A checker's memory grew with every list, group and unknown write

Status: fixed. The volume review called it N-5, and it is most of W-83.

By extrapolation a night took 2.4 GiB for registers and over 7 GiB for lists, and a replacement took 2.6 times as much. [The journal](../flat-memory.md) has the design and the figures.

Tests: `analysis/tests/evicted_keys.rs`, and `a_key_that_is_kept_on_disk_gets_the_same_verdict_with_no_more_readings_of_the_record`.
