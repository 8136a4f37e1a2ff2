# G-115 A one-way hold from a silent follower was always invalid

Status: fixed.

An independent test of the fix of [B-706](B-706-pause-of-dead-nodes-counts.md) found it. A script held the packets from a Raft leader and a follower to the other nodes. The follower sends nothing to those, so the step fell short in every attempt.

Each sender had to have a packet held. Once one has, the hold counts for each sender that no other step has paused or stopped. Undoing the rule was rejected, since a dead sender would count again. The test is `a_hold_counts_for_a_live_and_silent_sender_if_it_held_anothers_packets`.
