# X-702 A gate failed for a reason that its known failure hid

Status: fixed. X-703 and X-707 were fixed with it.

An independent tester found them. A run had a known violation and unreadable replies, so the gate rightly exited with 5, but every output showed only the known failure and JUnit called the test valid. With too few operations on the keys that passed, a hunt or `--seeds` exited with 3 and said nothing either (X-703).

The summaries went by each run's verdict, which was `violation`, and the exit code by its verdict without the known failures.

`RunResult::hidden_reason` gives that second verdict and its reason. A hunt keeps the first of each, and the terminal, the page, the Markdown and JUnit show it. So does a batch. The webhook's text names the verdict.

X-707: with no fleet, `--against NAME` said to hunt in that build first, which can't help. It now asks for the hunt's folder.

Tests: `every_output_says_why_allow_known_does_not_exit_with_0` and `a_hunt_with_far_fewer_episodes_than_the_earlier_builds_does_not_pass`, in `e2e::tools`.

Cost: JUnit has an error for such a run even without `--allow-known`.
