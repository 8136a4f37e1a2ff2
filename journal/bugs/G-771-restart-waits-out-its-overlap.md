# G-771 A script's second restart waited for the heal of the partition that it was to overlap

Status: fixed.

An independent test of the fix of G-673 found it. That fix has a restart wait until the store is ready after an earlier one, and a store is not ready while a node is cut off. The restart then came after the heal and still counted as an overlap,
or never came, and a correct etcd was `invalid`.

A step of the plan's own script no longer makes that wait while a fault of its script is in force. Drawn steps still wait, since nobody has asked for two nodes that are catching up at once.

Test: `a_scripts_second_restart_does_not_wait_for_the_heal_of_the_fault_that_it_is_to_overlap`.

Cost: a saved or shrunk schedule is such a script, so under a fault its restarts may come closer together than those of the run that drew them.
