# M-13 With many keys, the transaction checker's memory grew until the run ended

Status: fixed.

With `keys = 5_000_000` the checkers grew by 316 bytes an operation, which is 270 GB in a night. That many cold groups were in use at once, none got the 128 writes that retire it, and a checker holds every group in use.

At most 2,048 cold groups are now in use at a time. They retire and are replaced, so a night still goes through millions of groups, and [each is read after the last heal](M-1-retired-groups.md). Keeping groups in use for long
was only a way to expose their writes to faults, so nothing is checked less.

The test is `the_groups_in_use_do_not_grow_with_the_keys`.
