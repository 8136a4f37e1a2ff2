# J-17 A driver's abort, or the reply that it had just received, is lost with the driver

Status: cannot be fixed.

A review of the journal listed two cases.

**The abort.** A driver's agent commits [its crash](D-71-driver-abort.md) as the first thing after it has reaped the process (`revoke_lease_on_exit` in `agent/src/server/hosted_run.rs`). If that fails, the controller asks the agent before the verdict.
So the crash is lost only if no message leaves the machine from then on. The rest of the fleet then sees just what it sees when a machine dies with a healthy driver, which a run must survive.

**The reply.** A reply exists only in the driver's memory until the next commit. If the driver is killed before that, a right reply and a wrong one leave the same record, and the same state in the store.
`unknown` is the only outcome that is true of both. Nearly every driver that is killed under load has such operations, so to rule out a pass for them would make no run survive the loss of a driver.
To commit sooner would shorten that time, and never close it.

That argument is about a machine that is lost for good. An independent review showed that the abort is also lost if only the agent restarts, which is [G-214](G-214-drivers-abort-lost-with-its-agent.md), and is fixed.
