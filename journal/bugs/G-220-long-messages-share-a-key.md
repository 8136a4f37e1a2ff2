# G-220 Long messages that began alike got a correct unordered queue a violation

Status: fixed.

An independent test of the fix of [B-808](B-808-summaries-quote-whole-values.md) found it. That fix caused it: the decoder named each message's key by the value as it is shown, which had been cut short. It asks for the whole value.

Test: `long_messages_that_begin_alike_are_told_apart`, which failed before the fix.
