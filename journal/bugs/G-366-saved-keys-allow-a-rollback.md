# G-366 `keys.json` allowed a value that had been read and overwritten

Status: fixed.

An independent test of the operator's tools found it by reading. A release that rolled a key back to such a value would have passed.

The list allowed the value of every write with no answer, since one may take effect after the final read. But a write takes effect at most once.

A write is left out if a read or a `cas` found its value before the last read began. So is a `cas` whose expected value the key can no longer have. An unanswered delete always stays, since an absence does not say which delete caused it.

Tests: `a_write_with_no_answer_can_not_come_back_once_it_was_seen_and_overwritten` and `a_cas_with_no_answer_needs_its_expected_value`. Each failed with its rule taken out.

Cost: a run that saves its disks reads its record once more.
