# B-308 A model's Lua could loop in C, past every limit

Status: fixed.

Two independent tests, of the models and of the guards (B-801), and a reading of Lua's source (E-8) each found it. `table.remove` and `table.insert` shift every place up to `#list` in C, where no instruction is counted.
A table with the 61 keys 1, 2, 4 and so on has a length of 2^60. A history file carries its model, so three lines hung `faultline check` for good.

Both now refuse a table whose length no list within the model's 64 MiB could have. Writing them in Lua, as was proposed, would count each shifted item, so a model that empties a list of 1,000 items from the front would have begun to exceed its 2 million instructions.

Each other function was read for the same mistake. `concat` stops at the first hole, `unpack` at Lua's stack limit, `sort` and `pairs` compare in Lua, and the string functions are linear in a string that fits in memory.
One such call can still be slow, and the clock is read only in the instruction hook, so the hook now runs every 100 instructions and not every 1,000.

The test is `no_function_walks_the_whole_length_of_a_table_with_holes`.

A limit remains, by reading only: Lua's own rehash of a table is one instruction, and is quadratic if a file picks its integer keys to collide. The limit on instructions bounds the keys, so such a call ends, but later than 10 s. Only a separate process could cut it short.
