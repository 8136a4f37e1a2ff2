# A trimmed copy was taken for a whole one when one read was lost

Status: fixed.

The archive's simulation found it, at seed 113, after another change had moved its schedule. Both keepers had trimmed a run. A third machine made a copy, and its read of the note that says so was lost.
Any failed read counted as "no note", so it made a copy with the manifest, none of the folders and no note. From then on every fetch said that the archive had no good copy of the record, and failed.

A copy whose note can't be read now counts as one whose manifest can't be, and is asked again later.

Test: `a_trimmed_copy_whose_note_can_not_be_read_is_not_copied_as_a_whole_one`, in `agent`.
