# B-511 The RabbitMQ adapter is never ready behind proxies

Status: open.

An independent test of the clients found it. `rabbitmq` creates its queues only through n1, so brokers behind a group of proxies are never ready.

What it takes: a rare set-up (the first group serves no clients).

Where the cause is: A/rabbitmq.rs:55. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/clients/known_bug_b_511_rabbitmq_behind_a_proxy.py) is expected to fail.
