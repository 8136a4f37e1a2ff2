# The fixed cost of a run

## The problem

A run of three nodes spent 1.8 s before its load and 1.0 s after it, which limits hunts and the test suite. The goals are 0.5 and 0.3 s.

These are seconds from `bench/fixed-cost`, as medians of three runs of development builds, on three cores of a busy machine. Its plan has only partitions. The later build also has
the drivers' commits with no delay after the load, which account for some of the gain in the final reads.

| | Set-up | Start | **Before the load** | Final reads | Checking | Exit | **After the load** |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Before | 1.02 | 0.35 | **1.44** | 1.25 | 0.29 | 0.11 | **1.67** |
| After | 0.28 | 0.27 | **0.57** | 0.30 | 0.04 | 0.12 | **0.48** |

## The options

| Part | Option | |
| --- | --- | --- |
| Set-up | Keep the survey of abilities for each boot | Not built. A container, a user or a `PATH` changes the answer within one boot, and a stale yes would turn a clear refusal into an invalid run |
| | **Try only what the plan needs** | A plan with all kinds is spared only the ext4 disk and the tunnel, and was not measured |
| Start | **Ask for readiness every 20 ms, and not 100** | |
| Final reads, checking | Poll the record faster all the time | Not built. Every checker polls every stream for the whole night |
| | **Poll every 5 ms for 200 ms once a request waits for the watermark, and have the drivers write two clock exchanges** | The second exchange tells the recorders that the first was acknowledged |

Nodes are still created one at a time, and the survey still comes before that. Both could overlap.
