# G-23 `conform` accepted a client that changed a set's values, or used a stack as a queue or one register for every key

Status: fixed.

- **Found by** an independent test of the clients and outputs. Each such client then got a healthy Redis a violation.
- **Cause.** A group model's example wrote only 20 digits. The other models used one key, and one value at a time.
- **Fix.** Every model's values have the four awkward patterns, and the length of a run's longest. New rules check a second key, and the order of a list or a FIFO queue.
- **The same mistake elsewhere.** Registers were checked at the usual size, although by default some values are up to 64 times as long.
- **Tests.** `a_mangled_value_in_a_group_model`, `a_stack_for_a_queue` and `one_register_for_every_key`, which failed before the fix.
- **Cost.** Four more plays of a group model's example.
