# J-69 Each of a hunt's runs owed a sample of latencies and a checked restore

Status: fixed.

A review of the journal found it. One run with little time between its faults made the whole hunt `invalid`.

Only the first run owes those, as it owes every kind. The others have `store.objectives.require_sample = false`, and may have no more slow operations than a whole sample could.
With `faults.require_every_kind = false`, a restore needs values to keep only if a required script has it. Every key that a backup had to hold must still be read.

The tests are "A hunt's later runs owe no sample" in the golden `availability/objectives.txt`, beside the case that shows the old verdict, and the last case of `checks/restores.txt`, which failed without the fix.
