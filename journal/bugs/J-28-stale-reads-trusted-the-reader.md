# J-28 A pass of a Jepsen set, counter or bank rested on the file's reader

Status: fixed.

The reader applies the workload's rule to every read, and gives the checker only the one or two that decide it. The verifier saw only those, so a mistake in the choice would have passed unchecked. No such mistake was found, in 90,000 random files.

`faultline-verify` now reads such a file a second time, with every read, and applies the rule with code of its own (`verifier/src/stale_reads.rs`). It still shares the parser, as it does for every format.
`faultline check` does not repeat this by itself, since that would hold the file in memory twice.

Test: every case of `analysis/tests/stale_reads.rs` now requires the verifier's rule to hold in each pass and to fail in each violation.
