# X-902 A Kafka poll with no result was read as empty

Status: fixed.

An independent tester found it in nine public Maelstrom files. Until September 2024 Jepsen could lose a result from `history.edn`, and left `[[:poll]]` in an `:ok`. The decoder took that for an empty poll, so a message that only such a poll had returned was a `lost-write`.

Fix: such a poll may have returned any message (`foreign/decoders/kafka.rs`). Its consumer may have moved forwards, and no message counts as never polled. The file is `invalid`, and the reason names the line and points to `history.txt`. A poll that invents a message, or skips one from a known position, is still a violation.

Test: `a_poll_whose_result_is_missing_may_have_returned_any_message`.

Cost: a file with one such poll no longer passes, even if its other polls returned every message.
