# D-70 In a group model, garbage after a value of 1 MiB was cut off unseen

Status: fixed.

It was found by reading every size limit between a store's reply and the verdict. The built-in adapters of group models keep the first 1 MiB of a value, which is also the largest `value_size`. With that size,
a payload with bytes appended was cut back to the payload, and was legal. They now keep one byte more. The test is `bytes_after_the_longest_payload_are_damage`.
