# X-704 A crash that quoted a stored value had a new signature in most runs

Status: fixed.

An independent tester found it. A store died with `bad checksum of 0000200000022oZQsY_NXVuG05hL0Z-U`. That one crash had 15 signatures in 21 runs, so a gate stopped the very build that it was compared with.

A signature hashes the message's words that have no digit. A payload's filler has `-` and `_`, which split it into such words.

A run of letters, digits, `-` and `_` is now cut after its first 13 hexadecimal digits, which is how every payload begins.

Tests: `a_stored_value_is_no_part_of_a_signature` and `a_message_with_no_payload_keeps_its_words`, in `verdict`.

Cost: words that follow any other long hexadecimal number, joined to it by `-` or `_`, are left out too, and such a crash gets a new signature once. A message that quotes only the filler, or a payload with a damaged byte, can still vary.
