# G-65 The fix of B-308 made `table.insert` cost a model more instructions

Status: fixed.

A test of [that fix](B-308-lua-call-outlasts-its-limits.md) found it. Its wrapper was in Lua, so a step with 120,000 inserts began to exceed its limit, and errors named the wrapper's own local.

The wrapper is now in Rust, and costs no instruction. The test is `insert_and_remove_shift_a_list`.
