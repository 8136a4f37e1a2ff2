# A-10 RabbitMQ 4 was said to lose a message that the tester's timeouts had used up

Status: fixed.

RabbitMQ 4 drops a message from a quorum queue after 20 deliveries. While a disk is slower than the timeout, each `basic.get` is carried out and abandoned, and so counts as one. 2 of 2 runs on 4.2.5 reported a lost write.

The adapter now declares `x-delivery-limit` as 2,147,483,647. The value -1 means no limit only from version 4, and one adapter serves both versions. A lower limit in a policy still applies.

Test: `a_queue_is_declared_with_a_delivery_limit_that_no_run_reaches` in `adapters`. `make stores` runs `examples/rabbitmq-4.toml`, which has the slow disk.
