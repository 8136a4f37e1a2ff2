# W-9 A damaged disk excuses an abort that it did not cause

Status: open.

A review of the documents found it. Any abort of a node with a corrupted file is excused until the repair, and without `tolerates.repairs` for the whole run.

If the process got a disk error, or read the damaged bytes, no black-box tester can know why it stopped: a deliberate stop and an unrelated panic have the same status.
What is open is a node that never read them. The FUSE disk could know that, by following the damaged range through renames, copies and mappings. The other disks could not. No fix has been tried.

`known_bug_w_9_damage_that_a_node_never_read_excuses_no_exit` in `nemesis` shows it.
