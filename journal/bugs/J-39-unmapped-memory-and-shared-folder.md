# J-39 A team's limits missed unmapped memory, several adapters together, and `/shared`

Status: fixed.

A review of the journal listed it, also as W-53. The limit of a store or an adapter counts its processes' pages and its own tmpfs. It misses a `memfd`, pipes and sockets, and each program has the whole limit. So one team could leave the kernel to choose what is killed on a fleet's machine.
A team's share of the disk's reserve counted its runs' folders, and `/shared` lies beside the nodes' disks.

A fleet's machine hosts one run at a time. So its agent reads the available memory and swap every 50 ms, and stops the run there once under 3% is left of what it had when the run came. That counts every kind of memory. The run is told, as when it uses up the reserve, and `/shared` now counts against that.

Counting each process's `memfd`s would miss those in flight on a socket, and count a mapped one twice. A memory cgroup needs a hierarchy that the agent may write, and its kills can't be told from the host's.

Tests, in `e2e/tests/fleet/neighbours.rs`: `as_root_a_run_that_uses_up_the_memory_is_stopped_although_none_of_its_processes_is_large`, which shows the agent a file in place of `/proc/meminfo`, and `as_root_a_runs_shared_folder_counts_against_its_share_of_the_reserve`.

Cost: a run is also stopped if something else takes the machine's memory, just before the kernel would kill.

A program can still outrun the sampling. The guard does not cover a hunt's runs or a local run, and does not see the limit of a container around the agent.
