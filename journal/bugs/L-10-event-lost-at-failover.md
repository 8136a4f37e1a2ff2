# L-10 A controller that is lost between a change and its event leaves the change unreported

Status: fixed.

The test `losses load::as_root_each_machine_is_wiped` failed in one run of three. Its verdict was right, but the result had a role take over on a
machine that was reported lost and never reported to have rejoined.

The leader committed a new layout or placement in one write, and the event that reports it in a second. A leader that was lost between the two left a
change that its successor could not tell from the state that it started with.

`Supervisor::commit` now writes the placement, the layout and their events in one transaction. The event of an evacuation comes before the role is
stopped, so it can be repeated and can't be lost.

The control plane's simulation has a new invariant, `events`: each write that replaces a role, or drops or readmits a machine, must hold its event.
That covers the loss of the leader after any write. Without the fix, `a_run_passes_through_one_failure_at_a_time` breaks it.
