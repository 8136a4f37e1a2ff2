# K-10 `--key-timeout 1s` was overrun by 40 times

Status: fixed.

A register with 150,000 long reads of `null` and as many writes took 40 s. The checker's first attempt at an order passes over all waiting reads for each write, and never looked at the clock.

It now checks the time at each place while over 32 reads wait, and the key is listed as unknown when the limit is reached.

Test: `an_attempt_with_many_waiting_reads_stops_at_the_time_limit` in `checker/src/register/attempt.rs`.
