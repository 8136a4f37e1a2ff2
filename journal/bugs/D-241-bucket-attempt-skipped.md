# D-241 A fetch from a bucket left out a replaced attempt that it could not read, and exited with 0

Status: fixed.

A bucket keeps every attempt, and a fetch puts what the finished ones add under `superseded/` ([O-11](O-11-unfinished-copy.md)). It took any failure to read an attempt's manifest for an attempt that never finished, and a failure
to list the bucket for an empty list. So one lost call, or a damaged manifest, hid a result that might have been the only one with a violation.

An agent now says when a file does not exist, and only that counts as unfinished. After any other failure the fetch tries up to 8 machines, and then names the attempt and fails. So it does if no machine can list the bucket.

The tests are `a_fetch_from_a_bucket_names_a_finished_attempt_that_it_can_not_read` and `a_lost_call_hides_no_attempt_in_a_bucket` in `agent/src/archive/simulation/other_attempts.rs`, and
`a_fetch_fails_if_the_bucket_refuses_to_give_a_replaced_attempt` in `e2e/tests/fleet/buckets.rs`, against moto.

Protocol: the refusal of a missing archived file has a fixed text. Cost: a fetch asks 8 machines for the list, where it asked one, and waits up to 15 s for one that is frozen.
