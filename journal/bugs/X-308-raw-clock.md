# X-308 A simulated `clock-rate` changed `CLOCK_MONOTONIC_RAW`

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A store with leases on that clock got a `violation`.
- **Cause.** All monotonic clocks were one.
- **Fix.** The raw clock keeps true time, and so does `rdtsc`, which had the same mistake.
- **Test.** `a_clocks_rate_leaves_the_raw_clock_alone`.
