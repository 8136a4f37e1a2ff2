# G-663 `hunt --confirm` counted runs whose action reached only its first node

Status: fixed.

An independent test of the operator's tools found it. A shrunk plan's action succeeded at the first of three nodes in every run, and the fix was confirmed with 99.94% confidence.

In an optional script an action may be abandoned after any node, and still be a confirmed fault. Nothing recorded that the step had not run as written.

Such a step of the plan's own script now has a deviation, as one that damaged other files does. The run still passes, but confirms no fix.

Test: `an_action_that_was_abandoned_after_its_first_node_confirms_no_fix`, in `nemesis/tests/shrunk`.
