# The nemesis stopped waiting before a key had had enough probes

Status: fixed.

**How it showed.** On a busy host, a topic that refused every commit was `invalid`, and no store failure. A hung shard had once ended in the same way.

**Cause.** Blame needs six probes, but the nemesis counted only time. A commit must wait for its consumer's next message, and got five in 2.3 s.

**Fix.** A driver reports no time as probed while a key is overdue and none has had its probes, so the pause goes on, for up to a second limit.

The first fix waited for the oldest key alone. A write is probed by reads until one succeeds, so a store that hung for 12 limits was waited for until it served, and was not blamed.

**Test.** `an_overdue_key_lacks_probes_until_it_has_had_six`.
