# G-223 Two long decimal ids were rounded to one, and called duplicates

Status: fixed.

An independent test of the fix of [B-908](B-908-ordinary-ids-refused.md) found it. That fix caused it. A decimal of over 15 digits keeps its own spelling.

Test: a case of `an_id_may_be_any_number_or_a_map`, which failed before the fix.
