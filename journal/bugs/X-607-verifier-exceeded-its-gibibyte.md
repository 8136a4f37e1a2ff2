# X-607 `faultline-verify` took 1.4 GiB for scattered registers

Status: fixed.

An independent tester found it, with under 5 million of 100 million registers in use. A part had 6 million registers, at the size of consecutive ones, but a scattered key took a whole page of 64 entries.

A page now holds only the entries that are in use. The number of parts comes from an estimate in bytes, which counts the keys, the pages that the plan's keys can span, and the violated keys. Operations that are confirmed whole go to disk after 128 MiB, and not 512. Lists are replayed as digests after 8 million operations, however few the keys, and a key of large replies counts as long.

The test is `pages_agree_with_a_map_and_have_little_room_to_spare_however_scattered_the_numbers_are` in `verifier/src/orders/pages.rs`. The estimate has no test of its own.

The cost is a reading of the record for every 2 million scattered registers or lists, and every 5 million consecutive registers.
