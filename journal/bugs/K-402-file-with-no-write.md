# K-402 A file in which no write succeeded passed

Status: fixed.

One answered read was enough, although the store never had anything to lose. It mirrors [B-901](B-901-never-read-passes.md).

Another tool's file is now `invalid` if it attempts a write and none is known to have taken effect. An `:info` write that a read saw counts, so "times out, and is then read" still passes.

A file that attempts no write keeps its verdict, as it does in Jepsen, whose rule is that each function which was tried must succeed once. Faultline's own format keeps its rule too: its documented condition is one `ok` operation, and an export says if its run was `invalid`.

Test: `a_file_needs_a_write_that_was_acknowledged_or_seen`, for eleven kinds of write with five outcomes each.
