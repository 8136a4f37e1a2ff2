# G-181 The verifier rejected stored witnesses of settled reads

Status: fixed.

An independent test of the fix of [G-120](G-120-late-unknown-write-in-settled-reads.md) found it. That fix caused it: it took every write outside a witness for unknown, and so gave it time to settle. Whether a write was acknowledged is a fact of the history, and the rules ask that.

Test: `settled_reads_of_acknowledged_writes_are_a_witness_by_themselves`, which failed before the fix.
