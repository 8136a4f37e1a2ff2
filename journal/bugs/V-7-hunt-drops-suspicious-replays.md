# V-7 A hunt dropped the replays that had seen something suspicious, and passed

Status: fixed.

A review of the design found it, and an independent test of the fleet reproduced it. Three replays of a lead each ended `invalid` for an unreadable reply. The hunt counted none of them, and passed.

A replay counted only if it had a failure, and a run at speed never did. So both dropped every other reason. A replay with only a known failure did count, even towards `--min-episodes`.

One rule covers replays, runs at speed and starved runs: none can help a hunt to pass, and each counts if it has a new failure or any reason that is no shortfall. A cancelled run is reported by the same rule, and so are its leads.

Test: `a_crash_at_speed_is_dropped_only_once_its_replays_have_passed`, in the hunt's simulation.

Cost: a run at speed with an inconclusive limit makes its hunt `invalid`, as one at true speed does.
