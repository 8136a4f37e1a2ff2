# D-820 Jepsen's set, counter and bank files got a violation for stale reads, which those workloads allow

Status: fixed.

Cause: the decoders gave every read to Faultline's linearizable models, and only a note said so. A correct store with snapshot isolation was blamed.

Fix: the decoders hold every read to the workload's own rule, and give the checker only the reads that decide it. `--consistency strict-serializable` asks for the stricter check.

| Option | Why not, or why |
| --- | --- |
| Exit 2 and name the flag | A correct store could never pass |
| A weaker level in each model's checker and verifier | The verifier would confirm every read of a pass, but it takes six more rules and a certificate that is no order |
| Choose the reads in the decoder (chosen) | A violation is confirmed as before. A pass rests on the decoder, which holds the file in memory |

Tests: `analysis/tests/stale_reads.rs`, against each rule applied to every read, and `sets_counters_and_banks_may_have_stale_reads_unless_the_flag_forbids_them`.
