# B-305 Witnesses of `set`, `eventual` and `ttl` lack the writes of the values that they saw

Status: fixed.

An independent test of the models found it. Witnesses of `set`, `eventual` (`divergence`) and `ttl` (`late-expiry`) lack the acknowledged writes of the values that they saw, and `faultline-verify` accepts them.

What it takes: Plain use.

The code that adds a witness's writes knew only the values of registers, lists and queues. It now knows those of these three models (`checker/src/values.rs`), and the verifier counts such a write as needed. A read that leaves a witness can leave thousands of writes behind, so those are removed in bulk.

The comparison with brute force in `checker/tests/promises` now requires the writes. A set's witness grows by one `add` for each value in its reads, as a list's does. The verifier still confirms a witness without them, since it is a proof all the same, and stored folders have such.
