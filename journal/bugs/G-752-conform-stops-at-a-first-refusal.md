# G-752 `conform` gave up on a new store that refused its first write

Status: fixed.

An independent test of `conform` found it. It exited with 2 on the shipped Kafka plans, whose new broker refuses its first request for a producer id.

The first play of a group model's example is now repeated after a certain failure, for up to 10 s.

Test: `a_new_store_may_refuse_its_first_write`.
