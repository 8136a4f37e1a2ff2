# X-603 `check` took gigabytes for a small run of long lists

Status: fixed.

An independent tester found it. With `list_length = 4000` and 350,000 operations, `check -j 4` took 5.1 GiB where the live checker took 59 MiB. The controller uses the same code after a gap or a restore.

A round was 49,152 operations for each thread, whatever their size. It is now 5 MiB for each thread, and 160 MiB at most. The same mistake was in a cursor's batch of 2,048 operations, and in a live tail's step of 256 KiB of frames, which a checker that is catching up has nine of. Both now end at 8 MiB of unpacked operations.

The tester's script gave 151 MiB for 248,000 operations. The test is `a_round_of_long_lists_has_fewer_operations` in `analysis/tests/bytes.rs`. The tail's limit has no test of its own.

The cost is one more look at each operation, which was not measured. A tail that stops early fetches the rest of its 256 KiB again.
