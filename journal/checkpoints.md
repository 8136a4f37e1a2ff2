# Recovery that grew with the night

## The problem

A replaced checker read the record from its start, which late in a night is 800 million operations. Meanwhile no violation was reported, and the final reads
could not begin. A replaced nemesis replays the fault journal, which lives in etcd, and 30 nights share one etcd.

## The checker

A checker's state includes the verifier's: each key's replay, and each retired group's certificate. Only the verifier may make those.

| Option | Assessment |
| --- | --- |
| A standby for each checker | Doubles the checkers' CPU, and the second loss is as slow as before |
| Begin in mid-stream with no state | Every cold key's next read is a suspect, and a stale read of an old value is missed |
| A checkpoint that a pass rests on | A certificate could be read from a file. The evidence and the retired groups, gigabytes each, would have to be replicated too |
| A checkpoint that only serves until the record has been read again | **Chosen** |

Only the last was built. The successor goes on from the checkpoint, answers the controller and finds violations. Once it has reached the present, a second reading
begins at the record's start and makes the certificates and the evidence, and takes over when it has caught up. So a checkpoint needs no sync and no quorum. A
replay that is deserialized counts an operation that no record has, so its digest can never add up to the record's.

The price is that a checker which is lost in the last minutes still delays the verdict, and that a successor has two readings in memory for a while.

The statistics over time are not in a checkpoint. They are 35 MB at the end of a night, and only the live view's judgement of recoveries asks for them.

The audit found that the first version panicked at every checkpoint once a driver had been replaced, because the tail dropped a stream that had ended. The
checkpoint's end-to-end test now kills a driver first.

## The journal

| Option | Assessment |
| --- | --- |
| Move ended episodes to the record | etcd would hold a constant amount, but a run that lost its record would lose its faults too, and every reader would need the recorders |
| A snapshot of the scheduler | A second form of every scheduler's state, which would have to agree with the replay |
| Compress each full page of 64 episodes | **Chosen** |

[The benchmarks](earlier-figures.md#a-nights-incidents) have the sizes and the times.
