# G-148 An adapter's action of 13 s is taken for a hang

Status: fixed.

- **Found by** an independent test of the clients. The run was `invalid`.
- **Cause.** A program was killed once any request was 10 s past `workload.timeout`, although an action has `store.ready.heal`. The Go library also cancelled an action at that timeout.
- **A failed attempt.** We counted an action as unanswered only once its caller had stopped waiting. The nemesis gives up its first attempt early and begins another, so the program was still killed at 11 s.
- **Fix.** An action's `timeout_ms` is `store.ready.heal`, and each request is a hang only 10 s past its own timeout. The nemesis awaits an adapter's earlier attempts beside the next. It does not for a plan's command, which it kills before it tries again.
- **Tests.** `an_action_is_no_hang_until_its_own_timeout_has_passed`, `an_action_is_told_its_own_timeout` and `an_adapters_action_may_take_most_of_its_limit`.
- **Cost.** A program that hangs only in an action is killed later.
