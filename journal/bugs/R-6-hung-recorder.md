# R-6 One hung recorder stops the restoring of lost copies

Status: fixed.

After one recorder was lost, its frames stayed on one disk although two healthy recorders were idle. A second loss 20 s later lost acknowledged
frames.

Each round tried the targets in the same order. A recorder with a hung disk still answered the survey, came first, and used up the round.

The stream manager now remembers when each copy of a stream from one recorder to another last failed, and tries the most recent failures last, over
all of the stream's short extents. That covers a hung source too. A new controller starts without this memory, which costs one round.

The test is `a_recorder_that_hangs_in_each_copy_does_not_keep_another_from_taking_it`, in the recorder's simulation.
