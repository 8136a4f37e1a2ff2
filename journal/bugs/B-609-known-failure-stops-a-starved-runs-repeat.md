# B-609 A starved run was not made again if it had a known failure

Status: fixed.

An independent test of the fleet found it. Other work saturated the machine during one run, which also showed a known failure. `hunt --allow-known` exited with 5, and without the failure with 0.

A run was starved only if its verdict was `invalid`, and every reason was the tester's.

A run is starved if all its reasons are shortfalls, apart from its known failures. It is made again, and those failures are still listed, so the hunt's own verdict is no pass.

Test: `a_starved_run_is_made_again_although_it_had_a_known_failure_and_that_failure_stands`.

Cost: none.
