# W-18 A Jepsen bank file with a lost transfer passed

Status: fixed.

A review of the documents found it: [D-820](D-820-jepsen-workloads-held-to-linearizability.md) had held a bank's reads only to their total, which a lost transfer keeps.

`decoders/bank_bounds.rs` bounds how far the transfers can have moved each balance since the first read. A read that is marked as final and is out of bounds is a violation. With no such mark, the last read may be stale, so it must fit some one moment.
If it fits none the file is `unknown`: serializability allows a snapshot with a later transfer and without an earlier one, so the file can't tell that from a loss.

What still passes is legal by the file alone: a loss that unknown transfers explain, one before the first read, and a lost tail with no final read. The bounds are for each account, so they can also miss a loss that only the accounts together would show.

The list proposed to give the first and last reads to the checker's search. That would make a correct store with stale reads, or with hundreds of unknown outcomes, `unknown`. The first try gave the checker only those two reads for a violation too.
It ran out of its 1.5 GB while it minimized the witness, with 400 transfers between them, so a read from just before the loss takes the first one's place.
That still failed on one seed of the first six. So minimizing a witness of these models gives each try 32 MiB, and keeps an operation that it can't show to be needless in that. Before, such a proved violation became `unknown`.

Tests: `a_bank_may_lag_and_may_not_lose_a_transfer`, on 100 seeds of a simulated store, and `a_banks_balances_must_add_up_and_not_be_negative`, whose rule gained the same condition. Both failed before the fix.
