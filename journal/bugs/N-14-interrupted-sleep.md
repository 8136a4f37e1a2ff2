# N-14 Under `clock-rate`, an interrupted sleep never ended

Status: fixed.

With a signal every 10 ms and a clock at -10%, a sleep of 1 s outlasted the run. At +10% it lasted 0.26 s by the node's clock. The sleep's length was converted to true time, the kernel gave the time left in true time, and the program slept for that again, which was converted again.

After `EINTR` the shim's trampoline now converts the time left back to the node's clock. Init gives it the rate, and how much of the sleep falls after the end of a slew, so that the result is exact there too.

`an_interrupted_sleep_is_told_its_time_left_by_the_nodes_clock` in `sandbox/tests/faults/shim.rs` runs one program with no shim, on a fast clock, on a slow one and during a slew.
