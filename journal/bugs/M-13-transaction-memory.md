# M-13 With many keys, the transaction checker's memory grew until the run ended

Status: fixed.

With `keys = 5_000_000` the checkers grew by 316 bytes an operation, which is 270 GB in a night. That many cold groups were in use at once, none got the 128 writes that retire it, and a checker holds every group in use.

The cold groups in use are now at most 128, or one for each worker if that is more. They retire and are replaced, so a night still goes through millions of groups, and [each is read after the last heal](M-1-retired-groups.md). Keeping groups in use for long
was only a way to expose their writes to faults, so nothing is checked less.

A first limit of 2,048 groups for every plan was bounded too, but at 4,000 op/s the memory still grew for minutes before any of them retired.

The test is `the_groups_in_use_do_not_grow_with_the_keys`.
