# Y-102 A node that never repairs itself is only `invalid` if each start is slow

Status: fixed.

- **Found by** an independent tester.
- **How it shows.** With `tolerates.repairs` and no `repair`, a node exits at each of 15 starts after a `truncate`. If a start takes over about a tenth of `ready.heal` to fail, the run is `invalid`, and not the documented `no-recovery`.
- **Cause.** The first five exits keep their excuse (`verdict/src/attribution/mod.rs`), and one in the limit's second half withdraws the failure.
- **Fix.** At its sixth stop since the store was last ready, the node loses the excuses of the first five too.
- **Tests.** Two cases in the golden `attribution/repairs.txt`.
- **The bound remains.** A node that has stopped under six times by the run's end may still have been repairing one file after another, so that run is `invalid`.
