# A-12 `check` blamed a store for a model that it had only assumed

Status: fixed.

A Jepsen register that begins at 0 and an unordered queue were violations, and one failed drain made a file `invalid` although every message came out.

`--initial` and `--model` say what the file does not. Without them, a violated file is checked again under the other usual model, and if it passes there the check exits with 2 and names both flags.
A failed drain matters only if a message is missing. That file stays `invalid`, since Jepsen's RabbitMQ test reports `:fail` for a drain that threw after it had taken messages.

Cost: a violated file of queues, or of registers in which 0 was seen, is checked twice.

Tests: the three about flags and drains in `e2e/tests/check/shapes.rs`, and `an_unordered_queue_is_always_decided` in `analysis/tests/decoders.rs`.
