# D-141 A team's restore of a manifest with a million short names grew an agent by more than its quota of 512 MiB

Status: fixed.

[S-10](S-10-team-exhausts-any-agent.md) charges a restore six times the size of its manifest, and 24 MiB. That was tested only with manifests that were padded with spaces.
A team can also write one with a million names of a few bytes, and a list of damaged files of the same size. Two such restores in a row, of 67 and 79 MiB, raised the agent's peak memory by 786 MiB.
Charging seven times the size, and reading at most 68 MiB, was tried and undone: the rise was still 574 MiB.

With `MALLOC_ARENA_MAX=1` the same program grew by 384 MiB. So half of the rise was memory that had been freed, and that glibc kept in the heap of each thread that had parsed a manifest. No factor bounds that. There were three causes:

- A parsed manifest was a map, with a block for each name, and took twice its JSON. It is now two blocks that are smaller than its JSON (`agent/src/archive/manifest.rs`). The two restores then took the agent to 208 MiB in all.
- glibc also keeps blocks of up to 32 MiB for each thread, and a team can make an agent start threads. After restores of 30 MiB, an idle agent with 11 threads had 271 MiB. An agent's threads now share one heap, and it has 59 MiB.
- The parser's error quotes a misplaced string, with up to six bytes for each of its own. A manifest that was one string of 79 MiB grew the agent by 556 MiB. A manifest or an archived result with a string of over 1 MiB is now refused unparsed.

A manifest from another keeper is also parsed on a blocking thread now, since the agent's one async thread serves every team.

The tests are `a_million_short_names_are_restored_within_the_quota` and `a_manifest_that_is_one_long_string_is_restored_within_the_quota`, in `e2e/tests/fleet/memory.rs`.
The shared heap was measured by hand, and has no test of its own.

The format is unchanged. Cost: an agent's threads share the allocator's lock. Retention does not trim a run whose result has a string of over 1 MiB.
An agent's own sweeping, pruning and trimming each read one manifest or result at a time, and that is charged to no team.
