# C-8 A correct at-least-once queue was said to have lost a message that it still held

Status: fixed. Also reported as P-7 and P-8.

The stores delayed one message by 15 s, backed off its redelivery, answered "empty" 20 times, stalled a partition, or had the only copy on a node that did not recover. The drain ended when its own canaries and markers
had arrived. It never knew that a message was missing, so it gave up with most of `final_reads_timeout` unused.

Each checker now keeps the acknowledged messages that have not been delivered. After the drain the controller asks for them, and has those queues swept until none has come for `final_reads_timeout` plus `redelivery`.
The last `redelivery` of that must have no unknown dequeue. Only then is the run marked as drained, so a new controller searches again. If the drain went on without a node, a queue that lacks a message is unknown.

Tests: `as_root_a_message_that_comes_within_the_plans_limit_was_not_lost`, `as_root_a_message_that_comes_after_many_empty_answers_was_not_lost` and
`a_message_is_not_called_lost_if_the_drain_went_on_without_a_node`, beside `as_root_lost_message_control`.

Costs: a run that really lost a message takes 32 s longer by default. A store that both loses messages and fails to recover a node gets `store-failure`, where it got `violation`. A checker holds about 20 bytes for each message of the backlog.
