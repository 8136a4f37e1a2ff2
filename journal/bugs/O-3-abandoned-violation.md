# O-3 An abandoned run drops its confirmed violations, and JUnit says that none was found

Status: fixed.

A run printed a confirmed violation, and was then abandoned by a second interrupt. It ended `incomplete` with no violated key. So did a run that lost
both controllers, or its agent.

The command checked the folder again. A record with no manifest has its gap at the beginning, so nothing in it was checked, and nothing else held the
violation.

A checker now commits each violation to the coordination store before it reports it. Those violations are among the run's facts, and
`verdict::conclude` restores any that the last analysis lacks, before it asks whether a host's trouble explains them. The command of a local run also
keeps them in memory, since that run's coordination store dies with its agent. [The inputs of a
verdict](../../crates/check/verdict/README.md#confirmed-violations) gives the limits.

The other way was to save the list of streams, so that the record could be checked without a manifest. That would find more violations, but would not
help when the record is lost or the disk is full.

The tests are `runs kept_violations::`, and the simulation's `no_loss_of_roles_or_of_the_record_hides_a_confirmed_violation`.

`facts.json` has the new field `confirmed`, of about 1 MiB at most. `faultline check` trusts it as it trusts the other facts, and `faultline-verify`
does not.
