# B-107 A pass had only its last segment's notes

Status: fixed.

An independent test of the promises found it. A first segment had 11 FIFO messages that only unknown dequeues explained, and no note said so.

Joining segments dropped the earlier notes. Each that the last segment lacks is added, with its segment's number.

Test: `the_headline_and_the_notes_of_a_pass_cover_every_segment`, in `verdict/tests/golden`.
