# B-610 A hunt forgot the unreadable reply of a run that was preempted

Status: open, in part. The last seconds of a run that was cut off are never checked.

An independent test of the fleet found it. A run got an unreadable reply, and its machine was drained 5 s later. The run counted only as `preempted`, and the hunt passed.

A hunter reported only violations and store failures of a run that was under way.

A run's status says whether it has a suspicion: a lost reply, an unexplained hang, a problem, or such a reason of an earlier segment. The hunter reports that at once, as it does a failure, and the hunt is `invalid` if the run is then given up.
A machine that can't report [keeps the run](B-606-hunt-forgets-a-cut-off-machines-failure.md), and retention spares it.

Tests: `a_suspicion_rules_out_a_pass_even_if_its_run_is_lost_or_preempted` in the hunt's simulation, and `a_status_shows_a_lost_reply_as_a_suspicion` in the controller's.

Cost: retention no longer trims a run with a suspicion, which every run that died has. A suspicion that only the last analysis would find is still lost with a run that never finishes (`known_bug_b_610_a_run_that_was_cut_off_is_kept_until_its_record_is_checked`). To keep every such run would leave it in its team's share of the reserve, where it can shut out the very run that took the machine.
