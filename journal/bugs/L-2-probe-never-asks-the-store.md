# L-2 An operator action was confirmed by a probe that never asks the store

Status: fixed.

An action that only printed a number, with a probe that only looked at that output, was confirmed, and the run passed. The probe had been seen to fail
without the action, and nothing more was asked of it.

When an action is first carried out, its two commands are now also run in an empty network namespace. If both succeed, neither needs the store, and the
action is unconfirmed. A real client may retry for a long time there, so the trial runs in the background, and the first probe to pass waits 1 s
for it. We first counted 1.5 s from the trial's start, which confirmed an action that slept for 1.6 s. We did not just render the commands with a wrong address, since they may name a node in other ways.

Test: `an_action_is_confirmed_only_if_it_or_its_probe_needs_the_store` in `tests/e2e/tests/runs/lifecycle.rs`, whose last plan is the control.

That still confirmed the first use of an action whose commands took over 1 s longer with no network, and a run with one use passed. So the nemesis now waits
for each trial before the final reads, and withdraws the confirmation if the trial passed (`nemesis/src/episode/action_trials.rs`). A successor runs the trial again. The
test is `an_action_that_passes_with_no_network_only_after_the_load_is_not_confirmed`.

Two cases are beyond any black-box tester. An action that connects and does nothing looks like one that asks the store to compact, since Faultline does not know
what it should do. And commands that would pass with no network after 30 s look, for those 30 s, like a client that retries for ever.

Cost: up to 1 s, once for each of the plan's own actions. If that takes the first attempt over its timeout of 2 s, the action is repeated. If an action's
client keeps retrying with no network, the final reads begin no sooner than 30 s after its first use.
