# N-203 `conform` left rules unchecked for a program that starts slowly

Status: fixed.

It starts the program afresh for each rule, and one write was to warm it up. A cold JVM's first request times out, and `conform` then said that the adapter bypassed its relay.

That write, and the watching copy's first read and write, are now repeated for up to 10 s (`conformance/warm_up.rs`). `prepare` was not used to warm up, since it may not load the classes that a write needs, and a faulty one resets the key.

Tests: `a_program_whose_first_request_times_out_is_checked_whole`, and that of `warm_up.rs`.
