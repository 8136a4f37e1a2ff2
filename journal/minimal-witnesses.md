# One test of minimality for every model

A witness must be minimal. Each model's checker shrank its own, and `faultline-verify` later took each operation out in turn. The two share no search, so wherever a search is bounded they found different parts easy,
and the verifier rejected true violations ([G-182](bugs/G-182-verifier-rejects-a-bank-witness.md)). Each time, the answer had been to exempt a case.

| Option | Result |
| --- | --- |
| Give the checker a larger bound than the verifier | Tried earlier for own models and banks. The margin between two different searches can't be proved, and for banks it failed |
| Share one search | Gives up the independence that a violation rests on |
| Make a key `unknown` if its witness may not be minimal | Loses a confirmed violation for the sake of its length |
| **The verifier has the last word** | It removes what its own test finds needless, before the witness is reported. The later audit runs the same search with a quarter of the work |

The checker still does nearly all the shrinking, since the verifier removes one operation at a time. What is left is explained by checking the key again with only the witness's replies.

In 200 random keys of 40 operations for each model, each with one return to an older state, the verifier shortened none of 181 counters' and 166 banks' witnesses, and took under 1 ms for each. So the exemption had hidden little
at that length. A witness of over 256 operations is not searched: those are mass losses that are built by counting, and a search for each part is quadratic.

## What can't be decided

To show that a write is needless is to show that no order of the writes that are left out makes the rest legal. For a team's own list, only `step` is known. A model that empties the list after one particular order of 32 pushes
differs from a plain list in one step among 32!, and under it the short witness is open. So no tester can shorten that witness without taking every step, and it keeps the writes. For a bank or a counter the question is a subset sum, which is NP-hard.

## A wrong guess

We took every history that a witness is confirmed against to be fit for minimizing it. The live check of revisions confirms a pair against a window of recent operations. There a read whose write had left the window seemed corrupt by itself,
and the pair was cut down to that read. `following_and_checking_whole_agree_on_revisions` caught it at once, and such a window is no longer used to minimize.
