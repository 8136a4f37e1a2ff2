# D-443 The export of an at-least-once run blamed a correct queue for a lost message

Status: fixed.

A tester of the tools found it. A clock jump of an hour hid a message beyond the drain, or the drain went on without a node. The run rightly listed the queue as unknown.
But its export said `drained`, so `faultline check` of the export reported a lost write. The doubt was applied only as the run's verdict was drawn, as in [D-90](D-90-export-trusts-a-suspect-clock.md).

An export now leaves `drained` out if the facts raise that doubt, unless the run's result has no unknown key, so that a pass still exports as a pass.
The test is `an_export_is_not_marked_as_drained_if_the_store_may_still_hold_a_missing_message` in `e2e::check`.

Cost: such an export checks as `invalid`, where its run was `unknown` or a store failure.
