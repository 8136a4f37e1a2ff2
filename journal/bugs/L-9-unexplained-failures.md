# L-9 A run on an overloaded machine could end `incomplete` before its first operation

Status: fixed.

A run of 10,000 workers at a load average near 100 ended `incomplete` with no operations, and so did a local run of 121 nodes on four cores. Neither
run's logs were kept.

A run ended that way if both controllers lost their leases, or took over 15 s to start, before the load began. Nothing replaces them, so
the record got no manifest, which counted as a gap. That this was the cause of either run is not confirmed: another run of 121 nodes on four cores began
its load, and had reached no verdict when it was stopped after 130 s.

A controller commits the load's start before any driver hears of it. So if the coordination store still has the run and no such start, no operation was
issued, and none is missing. `facts.json` now says so in `ended_before_load`, and the run is `invalid`, with the loss of its controllers as the reason.
A run whose coordination store is lost too stays `incomplete`, since an empty folder proves nothing.

The test is `runs roles::a_run_whose_controllers_stall_before_the_load_is_not_incomplete`, which freezes both. The control is
`a_run_with_no_manifest_is_incomplete_unless_it_is_known_to_have_issued_nothing` in `verdict/tests`.

Separately, in the packet audit's scenario `lost`, a store with `ack-before-fsync` accepted no write of one key for 30 s after a power loss. The
seeded bug [can cause just that](../audit.md#a-store-that-never-writes-again), as the scenario `diverged` shows, and the audit now holds such a failure against the capture.
