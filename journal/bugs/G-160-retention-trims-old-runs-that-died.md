# G-160 Retention trimmed a run that had died under an earlier version

Status: fixed.

An independent test of the operator's tools found it. After an upgrade, `--retain-for` deleted the record and the logs of such a run. By reading, it also trimmed that version's suspicious runs.

An agent spared a run if a reason had the class `suspicion`, and an earlier version's reasons have no class. It now spares a run unless every reason has the class `shortfall` (`agent/src/server/findings.rs`).

Test: `only_a_run_whose_reasons_are_all_shortfalls_holds_no_finding`. It failed before the fix.

Cost: no `invalid` or `incomplete` run of such a version is trimmed, even if it only tested too little.
