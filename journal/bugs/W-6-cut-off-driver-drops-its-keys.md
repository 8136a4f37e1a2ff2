# W-6 A driver that was cut off from the store dropped its failing keys

Status: fixed.

A review of the documents found it. A driver that no node accepts a connection from released its waits, and retried nothing after the load. A shard that took no writes could then pass.

The driver keeps those keys, and retries them once it is connected. After the load it hands them to the controller, which offers them to each driver in turn, after a final read, as it does a lost driver's.
To call the cut-off driver's own failures inconclusive was [tried earlier](../pacing.md), and made a correct run `invalid`.

The tests are `a_write_that_was_failing_is_retried_once_its_driver_is_no_longer_cut_off_or_after_the_load` in `driver`, and `a_key_that_was_failing_only_for_a_driver_that_is_cut_off_rules_out_a_pass` in the controller's simulation.

Cost: one more request to each driver. A run can't pass if such keys remain and no driver reaches the store for `final_reads_timeout`.

Each new test was seen to fail with the fix taken out.
