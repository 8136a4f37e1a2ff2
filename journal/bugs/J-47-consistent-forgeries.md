# J-47 A folder that is forged consistently is believed

Status: cannot be fixed.

A review of the journal found it. It takes someone who can write the run's folder, and nothing outside a folder vouches for it.

`faultline check` takes a violation from `facts.json` only if the record does not show that key to be legal. A forger who deletes the record and adds an illegal witness leaves the folder of a run that confirmed that violation and lost its record, in which it must stand.

A folder in which every file names a weaker model is that of a true run of the weaker model, and `faultline-verify` prints the model that it confirmed. To compare `plan.toml` would give the forger one more file to edit, and would refuse a folder whose user has edited the plan to run it again.
