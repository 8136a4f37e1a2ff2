# B-214 A store that the host stopped was blamed for not recovering

Status: fixed.

An independent test of the verdict found it. The host sent SIGSTOP to two of three servers. Nothing resumed them or listed that, and the store got a `no-recovery`. Init reported only its own pauses.

Init reports a store as paused if BPF has seen a SIGSTOP from outside the node and a process is stopped. The nemesis resumes it at its next poll, and lists an unplanned event.
Resuming every stopped process would be simpler, but would hide a store that stops itself.

The test is `as_root_a_stopped_store_counts_as_paused_only_if_the_host_stopped_it` in the sandbox. Four end-to-end tests and one check of a promise had used the host's SIGSTOP to make a store hang, and send it from inside the node instead.
Without BPF the sender is not known, and the store is still blamed.
