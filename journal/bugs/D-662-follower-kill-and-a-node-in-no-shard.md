# D-662 A kill of followers stood for the restart of a node that is in no shard, and a correct store was blamed

Status: fixed.

A tester of the fixes found it. Three stateless nodes served, and a fourth, which neither served nor voted, kept the data in memory. The plan killed only followers, which never fell on the fourth.
After a disk error the nemesis restarted that node, and the verdict was a violation with 42 to 50 lost keys.

[D-552's fix](D-552-restart-killed-the-leader.md) took every node that does not lead for a follower. But a follower's role is bound to a member of the shard while one is free.

A follower's target or role now covers a node that is in no shard only if every shard has too few followers for the script's roles, within the script's group if it has one. The role `any` covers it as before.
The same rule judges an outage and a kill from the host.

The tests are `a_kill_of_followers_does_not_stand_for_the_restart_of_a_node_in_no_shard` in `crates/run/nemesis/tests/recoveries`, and its twin for an outage in `unplanned_kills`.

Cost: D-452's longer wait, and its `invalid` for a later loss, now apply to such a node too.
