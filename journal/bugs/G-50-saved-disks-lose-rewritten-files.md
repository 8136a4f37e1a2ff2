# G-50 Saved disks lost the state that a store kept in a rendered file

Status: fixed.

An independent test of the operator's tools found it. The later run got the plan's first text again, and a correct store was blamed. Every rendered file was left out of the archive by its path.

Two fixes failed. The first saved each file that the store had changed, and that copy overrode the later plan's text ([G-114](G-114-saved-disk-overrides-configuration.md)). The second did so only under `/data`, which left one of the two bugs on each side. Both gave the whole file to one owner.

The archive has the rendered text beside the store's version, in a pax comment, and notes a removal too. The later node applies its plan's changes to the store's version (`sandbox/src/inside/saved_disk/merge.rs`). If both have changed the same lines, nobody knows the right text, so the node does not start and says why.

The test is `a_saved_disk_has_the_stores_changes_to_a_rendered_file_and_the_later_plan_its_own` in `sandbox/tests/faults/upgrades.rs`. The merge has a property test over 20,000 random texts, and the test of mangled archives covers the new records.

Cost: a plan that conflicts with its saved disks is `invalid`. An earlier archive has no rendered text, and unpacks as before.
