# B-911 A log's lost messages were put down to retention, although it had none

Status: fixed.

An independent test of public reports and files found it, and reported: A log that lost its first messages is rightly a violation, but the result adds that "retention removed them", though retention is for ever.

Fix: the count of unread messages leaves out those that a fetch should have returned.

Test: `a_skipped_message_is_neither_expired_nor_lost_if_it_is_polled_later`, which failed before the fix.
