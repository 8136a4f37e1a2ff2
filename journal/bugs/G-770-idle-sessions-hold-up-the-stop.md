# G-770 The drivers' idle sessions kept a store from stopping for `save_disks`

Status: fixed.

An independent test of the fix of G-662 found it. That fix no longer kills a store that does not stop. PostgreSQL waits for its sessions at SIGTERM, and the drivers' pools kept theirs, so a correct run was `invalid`.

Each node now resets its clients' connections just after the SIGTERM. A kernel without `CONFIG_INET_DIAG_DESTROY` may not be able to, and the run is then still `invalid`.

Test: `as_root_a_store_that_waits_for_its_clients_stops_for_its_disks`.
