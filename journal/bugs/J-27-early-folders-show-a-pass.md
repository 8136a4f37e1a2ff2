# J-27 A folder of an early build can show a pass that it should not

Status: open.

A review of the journal listed three cases, the first also as W-35. The third is open.

- A pass that was archived unfinished, trimmed and archived again [has the same files as a finished one](D-713-unfinished-pass-without-its-record.md), so nothing can tell them apart.
- An early check of a run [has the marker of a run's own folder](D-737-stale-pass-around-a-check.md). A refused check can't withdraw the first without deleting the second's only verdict.
- A record of version 1 or 2 [names no run](R-11-record-of-another-run.md), so another run's is taken on trust. Its streams' ends could be compared with the drivers' last reports in `facts.json`.
  We have not shown that those builds' last reports were always exact, and if not, a true record would be refused. No fix has been tried.

Its test, `known_bug_j_27_an_early_record_of_another_run_is_a_gap`, is expected to fail. Its two runs have different plans, so it gets `invalid` where a gap is due, and shows no pass.
