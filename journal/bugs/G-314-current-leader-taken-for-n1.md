# G-314 Validation took a current leader for n1

Status: fixed.

An independent test of the faults found it by reading. The first fixed role by name is n1 too, so a cut between the two was refused, and accepted once a role was renamed.

A script is accepted if it is valid for some node as its current leader. The nemesis checks the real one at injection. The test is `a_current_leader_may_be_cut_off_from_any_other_role` in `plan`.

Each new test was seen to fail with the fix taken out.
