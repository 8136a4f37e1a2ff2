# F-9 A stalled disk on the leading controller's machine hangs the run

Status: fixed.

The leader blocked in a write to its log. Its lease has a thread of its own and was renewed for ever, so the standby never took over, and `fleet
cancel` did nothing.

The standby now watches the leader. It ends the leader's lease once the status has not changed for 15 s, the leader's machine is sick and its own is
not. Silence alone would not do, since a leader that checks a long record by itself is silent too. The old leader is fenced by its epoch, and the new
one moves the other roles off the sick machine.

The test is the simulation's `the_standby_takes_over_from_a_leader_that_hangs_on_a_stalled_disk`. The standby reads two keys every 5 s.
