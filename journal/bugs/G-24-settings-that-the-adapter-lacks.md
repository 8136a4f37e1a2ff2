# G-24 A plan could ask for settings that its adapter lacks

Status: fixed.

Two independent tests of the clients found it. With `transactions = true`, the refusals of the `nats-log` adapter gave a healthy NATS a `store-failure`. With `weak-reads` on lists, etcd's run was `invalid` (B-512).
A plan was checked only for its model's name.

Both are now refused before the run, as are consumer groups for `nats-log`, and lists for any adapter that has no `append`.

Test: three cases in `plan/tests/errors.rs`.

Cost: none.
