# B-305 Witnesses of `set`, `eventual` and `ttl` lack the writes of the values that they saw

Status: open.

An independent test of the models found it. Witnesses of `set`, `eventual` (`divergence`) and `ttl` (`late-expiry`) lack the acknowledged writes of the values that they saw, and `faultline-verify` accepts them.

What it takes: Plain use.

Where the cause is: check/checker/src/promises/mod.rs:206. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/models/known_bug_b_305_witness_lacks_the_write.py) is expected to fail.
