# W-67 A store that goes by its wall clock gets a violation under clock jumps

Status: disproved.

A review of the documents listed it as a false blame, for `ttl` and for `eventual` with no `max_loss`. The violation is real: the value did expire early, or the acknowledged write was lost, and the witness shows it on the tester's own clock.
No plan has a clock fault by default, since `faults.kinds` is empty. A plan that asks for one says that the store survives it, just as a plan with `power-loss` does.

The proposed fix was to refuse such a plan until it says so a second time. Stores that keep time by a monotonic clock or order writes by consensus meet it, so that would refuse right plans.
Leaving the jumps out of `"all"` would hide the loss of writes under last-write-wins, which is the usual reason to test clocks.
