# E-1 etcd's longer lease was called a late expiry

Status: fixed.

A review of what we assume of other systems found it, and so did an independent test of the models (B-309). A healthy etcd got `late-expiry` with a `ttl` of "1s" or "2100ms".
The adapter rounded up to whole seconds, etcd raises a lease to 1.5 election timeouts, and the checker knew of neither.

etcd can't do what such a plan says. A fraction of a second is now refused with the plan. That can't know the election timeout, so `prepare` also asks for a lease, and if it gets a longer one the run ends before its load.
A write that gets a longer lease fails before its put.

Tests: `a_ttl_that_etcd_would_lengthen_is_refused` in `conform`, and a case of `plan/tests/errors.rs`.

Cost: a plan whose `max_lateness` covered the difference is refused too.
