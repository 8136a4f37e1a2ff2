# R-11 Nothing ties a record to its run

Status: fixed.

With another run's `record/` copied over its own, `faultline check` gave a violated run a pass, and `faultline-verify` confirmed that.

The manifest named no run. It now has the run's id, under its checksum. `check`, `export` and `faultline-verify` compare that with `facts.json`, and
treat the record of another run as one that is all gap.

The test is `runs finished::the_record_of_another_run_is_a_gap`. The manifest's format is now 3. An earlier manifest names no run, and is taken on
trust.
