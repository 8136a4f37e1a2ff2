# D-341 A store failure in the final reads named no key, although only one topic was failing

Status: fixed.

On a busy machine, `as_root_a_retired_group_that_can_no_longer_be_read_is_a_store_failure` failed with "no poll succeeded on n1 n2 n3". Every poll that had failed was of k1.

Each partition is timed alone, and so are all polls together. The polls had failed for 4.5 s against a limit of 4 s, but those of any one partition for less than the limit, so only the entry with no key had reached it.
The controller now gives that entry the key if only one is failing for its kind of request. The verdict is the same.

The test is `a_kind_of_request_that_fails_for_only_one_key_is_named_by_it` in `controller`.
