# G-740 Declaring a helper's abort excused the server's too

Status: fixed.

- **Found by** an independent test of the fix of [A-5](A-5-helper-segfault-passes.md), as a lead.
- **How it showed.** A store whose helper processes abort by design needs `{ signal = "SIGABRT" }` in `expected_exits`. Its server could then abort too, and the run passed.
- **Cause.** An entry could not say which process it is about, and only the plan can know that.
- **Fix.** An entry with `helper = true` matches only a process that is neither the node's command nor its server.
- **Rejected.** Making an entry without the field match only those two. A supervised server that aborts before it listens is reported as a helper, so correct plans would have begun to fail.
- **Test.** Three cases in the golden `attribution/exits.txt`.
