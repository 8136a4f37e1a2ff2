# W-28 A sampled probe, or none between faults, might miss a rule that was undone

Status: disproved.

A review of the documents suspected it.

Above 32 nodes the sample is not of random pairs. Each node that a fault names is tried in both directions with one node of each class that the rules treat alike, and the rules are read back.
`sampled_probes_confirm_each_effect_and_find_one_node_that_escapes_it` in `sandbox` takes a single node of 36 out of a cut, and the probe names it.

Standing links need no probe between faults. Any change of the firewall by another process is remembered, and fails the next probe even if the rules are back. Every run ends with a probe.
`as_root_links_that_are_removed_for_a_while_make_the_run_invalid` shows that.
