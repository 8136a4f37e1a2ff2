# G-165 A store was blamed for finding the damage on its saved disks

Status: fixed.

An independent test of the operator's tools found it. A run flipped a bit, as its plan tolerates, and saved its disks. In the next run the store's checksum stopped that node, which was a `store-failure` "before any fault", in 2 tries of 2.

Nothing beside the disks said that they were damaged. So the next run could also damage more disks than the store tolerates.

`keys.json` lists each node with unrepaired damage, and loading a plan copies that to `store.saved_damage`. The nemesis begins with those nodes in its budget and exposed, as if it had injected the fault, so their exits are permitted and `repair` runs.
A plan that tolerates less damage than its disks have is refused. Refusing to save damaged disks was rejected, since `kinds = "all"` damages some in most runs.

Test: `as_root_a_store_may_find_the_damage_that_an_earlier_run_left_on_its_disk`, which fails with the programs from before the fix.

Cost: as within one run, the damage permits any exit of that node but a hardware exception, since an exit does not say why. [G-213](G-213-saved-flip-excuses-the-next-run.md) has since taken that excuse from a node that never opens the damaged file.

Disks that an earlier build saved have no record of their damage. A node that exits before the load begins makes the run `invalid`, whatever its disk.
