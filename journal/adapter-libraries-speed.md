# The adapter libraries' CPU

Most teams write their adapter in Python, which held about 1,400 op/s a core. The goals, with the driver, are 4,000 with threads, 10,000 with asyncio and 25,000 in Go.
`bench/adapters/run` measures them. Its first run showed that `tester_cpu_s` left adapter programs out: one that is killed at a run's end is reaped by nobody who reports. They now have a row.

| Change | Result |
| --- | --- |
| A thread for each request, as before | Offered 3,000 op/s, it reached 1,547 to 1,875 on 8 idle cores, and 953 on 3 busy ones |
| Threads kept, one thread for all deliveries' expiry, and no copy by JSON of a flat answer | Held 3,000 on the 3 busy cores, at about 280 µs each |
| The whole process pinned to one core | 131 µs. Not taken: two adapters could pick one core for good, and a client that starts commands would lose its parallelism |
| Above 500 op/s, the workers follow the reading thread's core, which stays free to move | 185 to 220 µs on idle cores. On busy ones it was 311, so no gain there. It was not measured alone on idle cores |
| asyncio | 93 to 120 µs, while the library still cancelled a call at its timeout. That let a client which hung at a damaged reply pass, so the client now sets its own timeout |
| Go: goroutines kept, answers written in batches | 64 to 75 µs at 20,000 op/s. The old library's was not counted, so the gain is unknown |
| Go with `GOMAXPROCS=1` | 50 µs against 63, at a lower rate. Not taken, since it caps a client that needs more cores |

The busy figures are of single runs. About half of the Go program's samples are in the client's own socket calls, an eighth in the scheduler, and under a tenth in decoding requests.
So no change to the library alone reaches 25,000.

`Adapter` is written once, as coroutines, and a thread runs one to its end with a single `send`. A second class for asyncio would have repeated every rule about
sessions, acknowledgements and errors. Under asyncio the loop reads the sockets, outside any request, so the end of a connection is seen at `StreamReader` instead.

## Java

The Java library has the Go library's pool, a kept thread for each request in flight, and one write for all the answers that are ready. [It was timed](../docs/results/benchmarks.md#adapters) only on a busy machine, and was not tuned.

| Choice | Why |
| --- | --- |
| Its own JSON, in under 200 lines | The JDK has none. A library might clash with the version that a store's client needs, and `conform` starts a cold JVM for each rule |
| Platform threads | Virtual ones need Java 21, and Debian 12 has 17 |
| A plain `IOException` is `unreadable` | Jackson and Protobuf throw its subclasses for a reply that they can't decode. Calling it `unknown` would hide damage |
| No test framework | The tests then need only a JDK, and no download |

`conform` passed the example 20 times of 20, three at a time on two overloaded cores. Thirteen seeds of its simulated run all passed, and replayed identically.
