# Checking locks

## The problem

The usual test of a lock has clients hold it and looks for overlap. That fails correct stores, because a paused client believes that it
holds a lease which has expired. So the [model](../docs/models/lock.md) checks only what the store controls.

## Decisions

- **No search.** Tokens order the leases, and each rule bounds one moment by another, so one pass that places everything as early as it can decides a
  lock. The certificate is empty, and the verifier makes its own pass. Both agreed with brute force on 1,000,000 histories of 2 to 8 operations, of which
  354,515 were illegal: `CASES=1000000 cargo test --release -p checker --test lock`.
- **The resource holds the writer's token,** and not a unique value. A delayed write that lands after the next holder's then shows as a decrease, even if its
  outcome was unknown, and no register search is needed. Unique values would also catch the loss of one write among several of one lease; the register model does that.
- **`not-held` binds, and `busy` does not.** An unknown acquire may hold the lock unseen, but nothing excuses telling a holder too early that its lease has ended.
  So etcd's adapter answers `not-held` only from a linearizable read or a transaction. A member that does not know a lease gives an unknown outcome.
- **A lease must last 90% of its time by default.** The default `clock-rate` fault is 10% fast, which leaves 90.9%. A plan that allows faster clocks is refused,
  where it could have been judged with the rule waived: a pass would then not mean what the plan says.

## What failed

The first workload had only long-lived locks. With a `ttl` of 1 h every one was soon abandoned and no write could succeed, so a correct store
seemed not to serve. One acquire in 20 now goes to a lock that is replaced after 8 attempts.

## Measured

| Plan | Result |
| --- | --- |
| `etcd-lock.toml`, etcd 3.7.4, seeds 1 to 5, with the first workload | 5 passes, with 657 to 1,038 grants and 10 to 36 takeovers each |
| The same with the present workload | 4 passes, and [an early expiry](../examples/findings.md#etcd-ends-leases-early) on seed 2 |
| `refstore-lock.toml`, seed 1 | Pass, with 5,047 grants in 120 s under every kind of fault |
| `fence-checks-last-write`, seed 1 | Caught after 6.8 s |
| `failover-expires-leases`, seed 1 | Caught after 7.8 s, and after 2.0 s with the present workload and early checks |
| `lock-uses-wall-clock`, seeds 1 to 4 | Caught after 80, 4.9, 49 and 11 s. It needs a forward jump at a leader |

The reference store's rows are from the first workload, unless they say otherwise.

## What the etcd plan claims

etcd sometimes [ends a lease early](../examples/findings.md#etcd-ends-leases-early), so `etcd-lock.toml` passed 4 seeds of 5 in one set of runs and 5 of 5 in the next.

| Option | Assessment |
| --- | --- |
| Check fencing alone, with `min_ttl_percent = 0` | It would have passed all 10. etcd's documents warn that a lease gives no mutual exclusion, but their reason is the client's clock and pauses, and not an early revocation |
| List `lock/early-expiry` as a known failure | It would hide any other cause of an early expiry |
| **Keep checking the lease's length** | The length is the store's to control. etcd's API says that a lease expires when no keep-alive comes within its time, and its issue 15247 was fixed as a bug |

So the plan is unchanged, and `scripts/stores` still expects a pass. `etcd-lease-expiry.toml` reproduces the bug.
