# R-5 One stalled agent makes a gap, with nothing lost

Status: fixed.

An agent stalled for 3 s, so its driver and its recorder lost their leases and kept running. That recorder stored one more frame, which was never
acknowledged. The stream was closed after that frame, which no live recorder had, and the run ended `incomplete`.

Fencing took the furthest end of all recorders that answered, but frames are copied and read only from those that hold a lease. Any large enough set
of recorders proves an end, so the controller now uses the live ones. It turns to the others only if the live ones are too few, or stay silent for 15
s of the seal.

The test is `a_stream_does_not_end_at_a_frame_that_only_a_recorder_without_a_lease_has`, in the recorder's simulation.
