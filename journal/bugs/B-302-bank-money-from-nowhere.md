# B-302 A bank could hold money from nowhere

Status: fixed.

An independent test of the models found it. Every read of every bank had rubbish in one account, and an account 99 of 8, and the run passed.

The checker took the opening balances from the first read. A Jepsen file needs that, but a run's accounts begin at 0.

A run is now checked with the setting `opens_at_zero`, which its result and its export carry. A total other than 0 is `wrong-total`, and the first read must be reachable from 0.
Anchoring every witness at 0, as a counter's is, was rejected by reading: the transfers outside a witness may each take effect or not, which is a subset sum in eight dimensions over up to 512 transfers. So the opening balances bind a witness only together with the bank's first read.

`banks_agree_with_brute_force` covers the setting, and `a_runs_bank_opens_at_zero` that a run has it. The evidence of an earlier run lacks the setting, and is verified by the rule that it names. `faultline check` judges that run by the new one.
