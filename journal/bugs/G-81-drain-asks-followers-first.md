# G-81 A FIFO drain asked followers first, and their unknown answers excused losses

Status: fixed.

A test of the fix of G-12 found it. With `serves = "leader"`, nine lost messages passed, which had been a violation before.

Each node was the first to be asked for some queues, whoever led. If only the leader serves, it is now asked first.

Only the finder's script has shown the fix. It has no test in the suite yet. An adapter that names no leader still has the hole.
