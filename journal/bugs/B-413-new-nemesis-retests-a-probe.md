# B-413 A new nemesis tests an action's probe again, which makes the run `invalid`

Status: fixed.

An independent test of the operator's tools found it. That a probe had failed before its action was kept in the nemesis's memory, unless the action runs `inside` a node. A successor tested the probe of a lasting effect again, and it passed.

Both sorts of action use the one record in the coordination store. The test is `a_probe_must_fail_before_the_first_use_of_its_action_and_is_not_tested_again_by_a_successor` in `nemesis`. Each attempt costs one read of that store.

Each new test was seen to fail with the fix taken out. The script that showed the bug on the real programs no longer does.
