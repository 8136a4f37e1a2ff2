# O-6 A silent bucket held a finished run's machines for two minutes for each machine in the fleet

Status: fixed.

With a bucket that accepted connections and never answered, a run of 3 s would have held its machines for 16 minutes on 8 machines, and over two hours on 64. Up to 64 machines were tried in turn, each for 120 s, although all use one bucket.

A machine now has 60 s to put a file that has arrived in a bucket, and the attempt ends once no file has been stored for 100 s, whichever machines were tried. That is two machines, and 120 s.
With directories the limit is 5 minutes. The run then stays on its machines, and the user is warned. `fleet cancel` does not shorten this wait, since a cancelled run is archived too. `fleet cancel --force` does.

Test: `a_silent_bucket_is_given_up_after_two_machines` in `agent/src/archive/simulation/cases.rs`.
