# L-6 `faultline-verify` can't confirm every witness, and does not check that one is minimal

Status: open.

The verifier searches every order of a queue's witness, so it runs out of memory on 30 concurrent enqueues, and the key is then unknown. `faultline-verify` holds a violated key whole, and any at-least-once queue,
which is about 15 GiB for a night's hottest key. Nothing but the checker says that a witness is minimal.

The counting rule of [K-5](K-5-fifo-mass-loss.md) covers a mass loss. No fix of the rest has been tried.

Test: `known_bug_l_6_the_verifier_confirms_a_witness_of_many_concurrent_enqueues` in `analysis/tests/long_runs.rs`.
