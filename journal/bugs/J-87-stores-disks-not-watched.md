# J-87 On a fleet, the disks of the store's machines were not watched for room

Status: fixed.

The leader measured only the tester's machines, so a node's machine filled up without the early end of [A-18](A-18-disk-room.md). It now measures all of them, with the nodes' disks, which may be on a file system of their own.
A node's disk that is full already is left to the rules for incidents, since a fresh cluster may save the run.

Test: `as_root_the_load_ends_before_the_disks_of_the_stores_machines_fill_up`, in `e2e::losses`.
