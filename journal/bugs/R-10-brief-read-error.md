# R-10 A brief read error makes recorders disown intact files for good

Status: fixed.

The recorders could not open files for 2.5 s. No byte changed, but the run ended with "frame 0 is unreadable in every copy".

A recorder took any error for an empty file, and never looked at an empty file again. It also answered a reader with "no such frame".

A recorder now forgets frames only if their file is gone or their checksums fail. After any other error it leaves the file out of its inventory, so
that the frames get another copy, preferably on another recorder, and reads the file again at each audit. For the first 20 failures it refuses readers
and says that it is in doubt, so nobody concludes that there is a gap. After that the frames count as lost until a read succeeds.

The tests are `a_brief_read_error_on_every_disk_is_no_gap` and its control, `a_lasting_read_error_costs_a_copy_on_one_disk_and_is_a_gap_on_all`, in
the recorder's simulation. A recorder's inventory has two new fields.
