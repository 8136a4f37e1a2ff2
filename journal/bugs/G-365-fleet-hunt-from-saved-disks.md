# G-365 A fleet's hunt blamed a correct store that started from saved disks

Status: fixed.

It was found by reading, beside G-168. The reference store got a `violation` in the one run of such a hunt.

A hunter can't see the user's files, so the hunt's spec carries what loading the plan finds there. It lacked `store.first_key`, without which no key's number is translated for the store.
The spec also took two draws of `start_from` for the same set of files.

Each variant in the spec has its `first_key`, and `start_from` tells variants apart.

Test: `as_root_a_hunt_starts_from_saved_disks`, which failed before the fix.
