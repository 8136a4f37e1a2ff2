# X-907 A Kafka poll with `nil` for a key's messages was refused

Status: fixed.

An independent tester found it. Go writes an empty slice as `null`, and the decoder wanted a vector.

Fix: `nil` for one key's messages, or for the whole result of an `:ok` poll, is empty.

Test: `nil_for_a_polls_messages_is_an_empty_batch`.
