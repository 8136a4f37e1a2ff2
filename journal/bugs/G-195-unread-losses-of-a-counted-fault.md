# G-195 A fault over a backup counted although the reads before the restore had not reached its losses

Status: fixed.

An independent test of the verdict's fixes found it. The reads stop after 3 s, newest key first. The plan's only clock jump had lost 25 older keys, and the run passed.

Each driver says whether it read every key at every replica, and tries a failed read again until then. The journal lists the restores for which all drivers did, in `restores.fully_read`. Only those let such a fault count.
A driver that has replaced another answers for its own keys.

The tests are "The reads before the restore did not reach every key" in the golden `checks/restores.txt`, which passed without the fix, and `the_keys_count_as_read_only_if_all_were_and_an_urgent_restore_waits_for_none`.

Cost: such a plan is `invalid` if its keys take over 3 s to read, and so is a stored run of one when it is checked again. Restore sooner, or draw that kind too.
