# R-122 Each silent refusal scanned every pending write of its key

Status: fixed.

A review found it. A refused `cas` that does not say what it found may need an unknown write to have taken effect. To pick one, the live check read all of the key's unknown writes from disk, and those of every key in memory, so its time was quadratic.

The unknown writes now have an index, in memory and on disk, in the order in which refusals use them. It is built when a refusal first needs it, so other stores pay nothing.

One register with 5% unknown writes and one such refusal in 2,000 operations, with 16 MiB for the shard, in a debug build:

| Operations | Before | Now |
| ---: | ---: | ---: |
| 1 million | 7.0 s | 0.4 s |
| 4 million | Over 60 s | 1.7 s |

Test: `the_writes_for_a_refusal_are_found_without_a_scan_of_all`, in `follow/pending.rs`.

Cost: the index must be kept once it is built. Two generated loads in which few refusals needed it took 3.4 s for 1.9 s, and 0.7 s for 0.3 s, in single runs on a busy machine.
