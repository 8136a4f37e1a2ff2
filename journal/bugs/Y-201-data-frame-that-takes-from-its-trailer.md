# Y-201 An etcd DATA frame that was slightly too long looked like a timeout

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** Ten frames whose length was too great by 1 or by 11 passed.
- **Cause.** Only unfinished frames were examined. These were finished by their trailer's bytes, and the library then waited for a trailer.
- **Fix.** A whole frame is examined too, with the 8 bytes after it, for its own trailer's header. A push, and data or headers on an even stream, are reported as well, since a header that is read at the wrong offset often gives one.
- **Tests.** `a_data_frame_that_takes_any_part_of_the_next_frame_has_ended`.
- **Cost and limits.** Each byte of etcd's replies is scanned once more. That was not measured. If a read ends within the trailer's header, only the rules on headers apply.
