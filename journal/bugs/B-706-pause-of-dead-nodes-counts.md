# B-706 A pause counted on nodes that were dead throughout

Status: fixed.

An independent test of the faults found it. A required `pause = "all"` lay within a power loss of n2 and n3. It was listed as confirmed on all three nodes, and the run passed, although the pause alone finds the store's crash.

The pause excused the dead nodes and did not journal which nodes met it. Clock faults did journal that, but only disk faults and resets were held to any share of their nodes.

A pause journals its nodes, and a step or a named target needs all of its nodes unless the fault waits for the store's own request. Those keep the rule of over half, for the reason in [N-24](N-24-one-node-confirms-all.md). A script whose step fell short is retried. Two siblings were fixed with it: a one-way `link-hold` counted for a sender that had no packet held, and a repeating script counted if each step was reached in some run, though never all in one.

The tests are in `nemesis/tests/as_written`. The cost is that a script which pauses or skews `all` while it keeps a node down is `invalid` until it names the live nodes. A kill still counts for a node that was dead already, since its probe sees that node dead throughout. A two-way hold can't tell which of its victims met it.
