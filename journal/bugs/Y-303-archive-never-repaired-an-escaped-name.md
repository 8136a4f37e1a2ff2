# Y-303 A keeper never repaired a file whose name is escaped

Status: fixed.

An independent tester found it. Each keeper lost a file named `confé` once, long after the other. Both called their copies whole, and `fleet fetch` failed for good.

The object store percent-encodes a name in a directory as in a bucket. The keeper checked and restored the plain name, which no reader asks for.

The keeper now uses the encoded name, from `RelativePath::in_archive`. To store plain names would have needed a second way to read existing archives, and the store refuses one such as `a#1`. If a keeper has the right bytes under the plain name, it links them into place, so a run that this bug made unreadable is whole again.
An agent with a bucket had the same mistake when it looked for a file in its earlier directory. The archive's simulation stored plain names, which is why it never showed this, and now encodes them.

Tests, in `agent`: `a_file_with_an_escaped_name_survives_its_loss_on_each_keeper_in_turn`, `a_file_that_an_earlier_build_restored_under_its_plain_name_is_recovered` and `a_directory_has_a_file_where_its_keeper_looks_and_serves_it_from_behind_a_bucket`.
