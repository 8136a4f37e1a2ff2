# M-3 A shard that stayed read-only after a heal passed in every group model

Status: fixed. Also reported as C-4.

One shard in 8 refused all writes after a restart, for longer than `ready.heal`. With registers that is a `store-failure`. The group models passed, since their drivers always reported that no key was waiting for a write,
and one write to any group satisfied the recovery.

A driver now tracks up to 32 parts of groups, from a write that failed or timed out until one succeeds, and reports the oldest as registers do (`driver/src/session/unserved.rs`). A part is what one shard may hold: a partition, a key
of a transaction's group, or a whole group. Each workload must say which parts a call writes, and how to retry one, so a new model can't leave this out. A part is retried even after its group has retired.

A retry that is answered `busy`, or refused for its condition, counts as served, since a correct store may give those answers for any length of time. The retries take up to 20 turns a second from each driver's load during an outage.

At first any send to a partition counted as serving it, so a shard that refused only transactions passed. A partition's transactions are now a part of their own, and are retried as transactions.
A shard that refuses only [commits of offsets](D-61-shard-without-commits.md), or [grants no lock](D-62-shard-that-grants-no-lock.md), passed until those were fixed.

The tests are `every_model::*::as_root_a_shard_that_stays_read_only_is_a_store_failure`, for all nine models, and `as_root_a_shard_that_refuses_only_transactions_is_a_store_failure`.
