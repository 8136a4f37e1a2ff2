# Y-102 A node that never repairs itself is only `invalid` if each start is slow

Status: open.

- **Found by** an independent tester.
- **How it shows.** With `tolerates.repairs` and no `repair`, a node exits at each of 15 starts after a `truncate`. If a start takes over about a tenth of `ready.heal` to fail, the run is `invalid`, and not the documented `no-recovery`.
- **Cause.** The first five exits keep their excuse (`verdict/src/attribution/mod.rs`), and one in the limit's second half withdraws the failure.
