# K-101 A node that was slow from its restart on met the limit on latency

Status: fixed.

- **Found by** a reading of the rules of the objectives.
- **Cause.** What a node held up was excused from a recovery until its first prompt answer, for up to `ready.heal`. A node that is never prompt was excused throughout any shorter window.
- **Fix.** Each [probe](../probes.md) says when its node last served. Only the wait for the first answer after a recovery is excused, prompt or not.
- **Test.** The golden case "A node that is slow from its restart on is excused only for its first answer".
