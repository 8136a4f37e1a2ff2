# X-503 A corpus replayed a fault for longer than the plan allowed

Status: fixed.

An independent tester found it. A hunt with pauses of 2 to 3 s filed a crash. The team narrowed `faults.hold` to 300 ms, the corpus replayed the long pause, and a store that is correct under the new plan had a `store-failure`.

A failure is replayed only under the limits of its own plan, and those left out `hold`, `quiet`, `absence`, `idle`, `overlap` and `scheduler`.

The corpus now keeps those too. A failure that an earlier version filed has none, and is replayed only if no step outlasts the present hold of its kind.

Test: `commands_that_share_a_corpus_keep_each_others_failures_and_replay_them_only_under_the_same_limits`, in `cli`.

Cost: a plan that widens one of those fields loses its replays too.
