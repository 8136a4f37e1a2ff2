# J-72 `faultline export` refuses a run whose segments have different restores

Status: fixed.

A review of the journal listed it, also as W-74. The command exited with 2, and its message named clock faults.

A segment's model holds the times of its restores or clock jumps, and a file has one model. Segments share a timeline and no key, so those times excuse nothing in another segment, and the export's model now has them all (`report/src/export/rules.rs`).
If one segment's restores are not known, the export's are not either, and a missed write is then `unknown`.

The test is `segments_with_different_restores_or_jumps_share_one_model`. A log is still refused if only some of its segments know their clock jumps, and the message now says that the rules differ.
