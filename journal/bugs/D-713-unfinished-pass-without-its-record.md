# D-713 A pass that an earlier build archived unfinished was still shown if the fetch did not bring its record

Status: fixed.

This is what [D-651's fix](D-651-unfinished-result-taken-for-final.md) left, and its author found it. `fleet attach` refused such a pass when it saw that the fetched record had no manifest.
Over `--fetch-limit`, or after trimming, it fetched no record, and exited with 0. Only a run that a build from before that fix archived can be in this state.

The fetch now looks in the attempt's own manifest, which trimming keeps. If that lists evidence and no manifest of the record, a pass is refused, unless the machine that has the result has the record's manifest too.
Every result is saved with a file of evidence, so an attempt that lists none was made of a trimmed run, and its pass stands. `fleet fetch` refuses the same passes, and does not archive them again, since a new attempt of a trimmed run would hide what it lacks.

Tests: `as_root_an_archived_pass_whose_record_has_no_manifest_is_no_pass_over_the_fetch_limit` in `e2e/tests/fleet/endings.rs`, and `unsealed.rs` in the archive's simulation, which has the trimmed cases and the passes that must stand.

Cost: `fleet fetch` of such a run brings its files and exits with 70. A machine that its archive lacks keeps the run until `fleet delete`.
If an earlier build both trimmed such a run and replaced its manifest, the attempt is the same as that of a finished run treated so, and its pass is still shown.

That case was looked at again, and can't be decided: the two runs have the same files, and neither has a record left. Refusing both would refuse every finished pass that was trimmed and archived again.
The verifier had certified such a pass before its result was written. Only the collection of its evidence was cut short, and trimming would have deleted that.
