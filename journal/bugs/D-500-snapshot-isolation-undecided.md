# D-500 Snapshot isolation left legal histories, and short illegal ones, `unknown`

Status: fixed.

A tester of the checker found it. Six independent copies of a legal pattern of 4 transactions were `unknown` at both snapshot levels, which breaks promise D42. So was a write skew
whose two transactions also append to a third key, and that made the audit's second checker disagree on about 1 seed in 4. No verdict was wrong.

Writers of a key whose appends nobody read have no known order, and must not overlap. The checker guessed their order, never revisited a guess, and gave up after 33 rankings of the whole group,
so the chances of independent guesses multiplied. And a witness had to hold a cycle, which these illegal histories have only once an order is chosen.

A wrong guess now starts a complete search (`exclusion.rs`), in each strongly connected component separately. A witness may now show that every order of its writers makes a cycle;
[the model's page](../../docs/models/transaction.md#the-witness) has the rule and its proof. The checker searches with a reachability matrix. The verifier sorts topologically and splits on a pair that overlaps.

The tester suggested deriving only the orders that are forced. That leaves some histories of 4 transactions undecided: two append to `x` and find `y` empty, and two do the reverse.
The first version of the search guessed in a fixed order, and took over a minute on a few of 1,000 random histories of up to 107 transactions. Guessing first at the pairs that caused dead ends brought all 1,000 under a second.

The tests are in `crates/check/checker/tests/transaction/unread_appends.rs`, and `unread_appends_that_must_overlap_break_snapshot_isolation` there and in the end-to-end suite. The differential tests of the checker
and the verifier no longer allow any undecided case.

The cost is two new kinds of violation, `G-SIa` and `G-SIa-realtime`, whose witnesses an earlier verifier rejects and the report does not draw. A witness of a cycle may be cut down to one of them, which changes its signature.
The problem is NP-complete, so a large, tangled history can still reach the time limit and be `unknown`. A group that needs no guess is checked as before.

A tester of the fix made a right pass `unknown`: one wrong guess sent every component to the search, where 6,000 appends to one key outgrew the memory. A component of 32 writers or more is now guessed by itself first.
The test is `a_wrong_guess_elsewhere_does_not_send_a_hot_key_to_the_search`. A witness that large also loses a quarter of its members at a time, since one of 1,004 had run out of time at 866.
