# D-604 An earlier build took a record with the new reply of `weak-reads` for a damaged one

Status: fixed.

A review of the fix of [D-466](D-466-unrecorded-value-is-not-judged.md) found it. That fix added a reply to the record and left its version at 3. An earlier build never passed such a record, but said that a frame was "unreadable in every copy", and not that the record was too new.

The version is now 4. The same build says "the manifest has format 4; use the version that wrote it", and its verdict is still `incomplete`. Records of version 3 are read as before, with or without the reply.
A history file keeps version 1, since an earlier build already refuses the line and names the reply that it does not know.

The test is `a_record_is_saved_as_version_4_and_only_a_later_one_is_refused`.

Cost: an earlier build refuses every new record, and not only those of `weak-reads`.
