# J-61 A RabbitMQ policy with a low delivery limit makes messages count as lost

Status: disproved.

- **Found by** a review of the known limits.
- **The claim.** The tester's timeouts use up a message's deliveries, so a correct store is blamed.
- **Why the verdict is right.** The model promises that every acknowledged message is delivered. Under such a policy the broker drops one that no client has received, and would do so to any client that times out. That is a loss which follows from the store's settings, like that of `kafka-unclean.toml`. [A-10](A-10-rabbitmq-delivery-limit.md) differed, since the adapter's own declaration had left the limit on.
- **Test.** None. This is by reasoning, and we made no run with such a policy.
