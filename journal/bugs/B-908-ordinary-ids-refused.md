# B-908 In Jepsen's files, an id that was a float, a map or at least 2^63 was refused

Status: fixed.

An independent test of public reports and files found it, and reported: An id of 2^63 or more is refused, with advice to "use a 64-bit integer". Floats and maps are refused too. Maelstrom allows ids of any type.

Fix: the reader keeps any other number in one spelling, and a map's id has its fields in order.

Test: `an_id_may_be_any_number_or_a_map`, which failed before the fix.
