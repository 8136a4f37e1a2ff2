# G-184 More Jepsen banks passed with lost or invented transfers

Status: fixed.

An independent test of the fix of [W-18](W-18-bank-file-with-a-lost-transfer.md) found it. Only the last final read was judged, no bound applied to the reads before it, and a file whose reads all came after its transfers passed. The first two are violations. The third is `invalid`, since its opening balances are unknown.

Test: `a_bank_needs_a_read_on_each_side_of_a_transfer_and_every_final_read_must_show_it`, which failed before the fix. It replaces the case of `a_file_whose_writes_were_never_read_is_no_pass` that expected such a pass.
