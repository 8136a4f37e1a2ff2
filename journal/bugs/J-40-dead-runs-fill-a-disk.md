# J-40 The dead runs of two teams can fill a machine's disk

Status: reproduced, and kept as a limit. Also called W-51.

Each dead run may be its record's only copy, so no agent may delete it, and room after k deaths takes k + 1 records. [L-8](L-8-team-fills-a-machine.md) tried a floor that no team may pass, which left the machine healthy and of no use.

What matters is that the state is safe and can be undone. The machine is listed as sick and gets no run, both records stay, and the machine returns by itself once a team or the operator deletes one.

Test: `as_root_a_disk_that_two_teams_dead_runs_have_filled_keeps_them_and_takes_no_run_until_one_is_deleted`, in `e2e::fleet`.
