# K-204 A log that refused every consumer for longer than its limit passed

Status: fixed.

An independent test of the [obligations](../obligations.md) found it. A store refused every `consume` between two restarts.

A failed read waits as a part of its topic. Consumer group 0 had the same part as partition 0, so the next successful poll of that partition ended the group's wait. A group's members now have a part of their own.

An empty answer still ends the wait, since a correct store may assign a new member nothing for a whole session timeout ([J-22](J-22-liveness-of-group-models.md)).

Tests: `no_other_read_ends_the_wait_of_a_consumer_group`, and the audit's case `obligations/consumes`.
