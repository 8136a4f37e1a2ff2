# N-201 A known failure switches off the gate for its whole class

Status: fixed.

`hunt --against BASE --allow-known` exited with 0 for a build with a read cache that serves stale values, because the base had stale reads at a deposed leader. Both are `register/stale-read`.

- **Cause.** The gate compared only signatures, which leave out all that varies between sightings.
- **Fix.** It now compares circumstances, rates and stuck nodes' fatal lines too. [The gate's entry](../gate.md#two-bugs-with-one-signature) has the options and the figures.
- **Tests.** `an_earlier_builds_failure_does_not_excuse_one_that_needs_none_of_its_faults`, and those of `hunt/src/comparison.rs`.
- **Cost.** A hunt's runs go on after a violation until it has shown in ten episodes.
