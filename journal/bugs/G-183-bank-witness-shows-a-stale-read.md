# G-183 A Jepsen bank's witness showed a read that may be stale

Status: fixed.

An independent test of the fix of [W-18](W-18-bank-file-with-a-lost-transfer.md) found it. That fix gave the checker the reads on either side of a loss, and the later one was allowed to lag. The checker gets only the earlier one and the final read.

Test: `a_bank_needs_a_read_on_each_side_of_a_transfer_and_every_final_read_must_show_it`.
