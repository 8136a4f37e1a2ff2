# G-211 A client that creates each key slowly is never ready

Status: fixed.

An independent test of the fix of [G-141](G-141-prepare-is-told-too-few-keys.md) found it. That fix caused it: with 100 `keys` at 1,000 op/s, `prepare` is told of 8,292, and at 5 ms for each the store misses `ready.start`. The fix was kept, since the older bug was a false blame.

The extra registers are the tester's own, so the time to create them is not the store's. Every `prepare` after the store's first start now names only the plan's own keys. The first names them all ([G-753](G-753-create-once-prepare-lacks-keys.md)). If that fails where one with the plan's own keys succeeds, one more names them all.
It goes to a copy of the program of its own, with a timeout of `ready.start` and 20 ms for each key (`adapters/src/extra_registers.rs`). `faultline conform` does the same.

To use no extra registers with a program would have lost what they catch. To size them by the load's duration saves little: a load of 10 s can use them all.

The test is `as_root_the_time_to_create_the_extra_registers_is_not_the_stores`. Its client takes 8 s over them against a `ready.heal` of 4 s, and drops the writes of keys that it has not created.

Cost: one more start of the program before a load of registers.
