# R-9 Losing both clocks hangs the run for minutes, and drops confirmed violations

Status: fixed.

A run whose live view showed 19 violated keys lost both clocks. It ended 225 s later as `incomplete` with no violation, although every operation was
on disk.

Closing a stream waited for a timestamp without limit, so the seal timed out, and a record with no manifest is not checked. A replacement checker also
waited for a clock before it read anything.

The seal now waits 30 s for a timestamp, and then closes the stream without one. The stream's last operations, which no clock exchange followed,
become unknown. Such a stream makes the run `invalid`, since those outcomes went unchecked. During the run the controller still waits without limit,
so a clock that returns costs nothing. A checker needs no clock to check.

The test is `the_record_is_sealed_although_no_clock_answers`, in the recorder's simulation. The manifest's format is now 3, in which a closure's `at`
may be `null`.
