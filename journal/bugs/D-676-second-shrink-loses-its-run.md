# D-676 A second `shrink` deleted its plan's failed run

Status: fixed.

A tester of the tools found it. The second `shrink` replaced `shrunk.toml`, found `shrunk.run` taken by the first, and kept no run of the new plan.
That run is now kept as `shrunk.run-SEED`, which the summary names. The earlier one stays, since a record can't be made again. The test is `a_second_shrink_keeps_its_failed_run_beside_the_first_ones`.
