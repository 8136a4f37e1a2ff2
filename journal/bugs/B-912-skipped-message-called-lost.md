# B-912 In a Kafka history, a skipped message could be called lost

Status: fixed.

An independent test of public reports and files found it, and reported: In a Kafka history, a skipped message is a `lost-write` if the polls that did return it each skipped another. A real file has "70 keys lost an acknowledged write", and in 31 of them every acknowledged message was polled.

Fix: a message that no final poll lacks is not lost if a poll returned it after it was last skipped.

Test: `a_skipped_message_is_neither_expired_nor_lost_if_it_is_polled_later`, which failed before the fix.
