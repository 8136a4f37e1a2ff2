# G-325 A node kept its old files if its agent died during an upgrade

Status: fixed.

The author of the fix of [G-41](G-41-upgrade-keeps-old-files.md) found it by reading. A node that was created again between its stop and its start ran the new image with the old one's `/var` and the old build's rendered files, and counted as upgraded.

Only init's memory knew what the disk held. That is recorded beside a persistent disk (`sandbox/src/inside/installed.rs`), and the node finishes the upgrade at its next start.

The test is `a_node_that_is_created_again_during_an_upgrade_finishes_it` in `sandbox/tests/faults/upgrades.rs`. Before the fix its store saw `release=old /config/build=old`.

Cost: one more small file in a node's persistent folder. A folder without it is taken to hold the build that its node is given.
