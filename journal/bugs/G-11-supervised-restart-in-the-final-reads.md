# G-11 A supervised server's orderly restart did not repeat the final reads

Status: fixed.

An independent test of the core found it. A supervised server exited with 0 during the final reads, and came back without 212 keys that had been read already. The run passed.
Such an exit is no crash, so init dropped it, and the nemesis counted no start.

Init counts these restarts in its status, and each makes the final reads begin again. The tests are `a_server_that_its_supervisor_has_restarted_counts_as_a_start_for_the_final_reads` in the nemesis, and
`as_root_a_supervised_servers_orderly_stop_is_reported_only_after_a_sigterm_from_the_host` in the sandbox.
