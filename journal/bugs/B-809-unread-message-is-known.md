# B-809 A new panic got the signature of a known silent abort

Status: fixed.

An independent test of the limits found it. `--allow-known` exited with 0 if over 256 KiB of stack dump followed a panic's message, or if the log had used up its reserve.

A message that was not read was taken for no message. All that a node logged in its last 2 s is read, up to 32 MiB, and a node always logs that it has dropped output.
A crash with a gap in those lines and no message has a signature that ends in `/unread`, and is never known. So has one whose log can't be read.

Cost: a known silent crash counts as new once the log is full. A limit remains: if the lines that were kept have a message, that names the crash, although the gap may have held another.

Tests: `a_message_is_found_before_a_long_dump_and_one_that_was_not_read_is_not_taken_for_none` and `a_crash_has_the_same_signature_as_a_lead_and_is_never_known_if_its_log_is_unread`, in `verdict`.
