# D-150 A witness of the `transaction` model could have transactions to spare

Status: fixed.

The checker kept every transaction that the explanation of its first cycle or bad read mentioned. Some of them could show another cycle, or a bad read, by themselves. The model's page admitted that, and
Faultline promises a minimal witness. It showed once the verifier checked minimality ([L-6](L-6-verifier-limits.md)).

The checker now takes out one transaction at a time for as long as the rest shows an anomaly (`checker/src/transaction/minimal.rs`), and names what is left. A witness that needs no clock is not cut down to one that does.
The cost is that a group may be reported under the name of a smaller anomaly than before, so a plan's `known_failures` may need that name too.

Every witness in `checker/tests/transaction` is now shown to the verifier's check, which `appends_agree_with_brute_force` and `conditional_writes_agree_with_brute_force` failed before.
