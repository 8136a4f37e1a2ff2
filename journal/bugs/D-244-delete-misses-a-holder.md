# D-244 `fleet delete` exited with 0 although a machine with a replaced copy of the run was away

Status: fixed.

The command names each machine that may have files and does not answer. It counted the run's machines and its keepers, and not the machines that the entry lists under `superseded`. It now counts those too.
Such a machine did delete its copy once it was back.

The test is `a_deletion_names_an_absent_machine_that_has_a_replaced_copy`, in `agent/src/archive/simulation/other_attempts.rs`.
