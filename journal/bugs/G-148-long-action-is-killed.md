# G-148 An adapter's action of 13 s is taken for a hang

Status: open.

- **Found by** an independent test of the clients. The run is `invalid`.
- **Cause.** A program is killed once any request is 10 s past `workload.timeout`, although an action has `store.ready.heal`.
- **A failed attempt.** We counted an action as unanswered only once its caller had stopped waiting. The nemesis gives up its first attempt early and begins another, so the program was still killed at 11 s. That was undone.
- **What is left to try.** Telling the adapter the action's limit, and awaiting an earlier attempt beside the next.
- **Test.** `known_bug_g_148_an_action_is_no_hang_while_its_caller_waits` is expected to fail. It covers only the adapter's part.
