# M-304 The heal of a kill started a removed member

Status: fixed.

The correct `refstore-membership.toml` was `invalid` in simulation with seed 1000031: "add-member of n2 did not succeed in 30s: group 1 has no leader".

- **Cause.** One step had removed n2, and a later one killed the peer in an event, which was n2. That kill had nothing to kill, so it was unconfirmed. Its heal then started n2, which became the leader of a group.
  The adapter asks only members, and so never found that leader. The selftest's control had once been `invalid` in the same words.
- **Fix.** A heal starts only members. A kill or a pause excuses a removed node as it does one that another fault has stopped, and `add-member` leaves the start of a node that is held down to that heal.
- **Test.** `the_heal_of_a_kill_or_a_pause_does_not_start_a_removed_member`.
