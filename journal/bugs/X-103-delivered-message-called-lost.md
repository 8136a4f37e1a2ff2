# X-103 A killed run called a message lost that its own record delivers

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** An early drain gave a message up, a correct store then delivered it, and the run was killed 10 s later. `check` listed a lost write. So it did for a finished pass whose record had lost its last 10 bytes.
- **Cause.** A violation that was confirmed during the run is restored if the record is not whole. Only a whole record could take the early drain's back.
- **Fix.** The analysis lists the queues that have delivered all that their early drain looked for, however little of the record is left, and their losses are not restored. A finished run keeps that list in its facts (`verdict/src/withdrawals.rs`), for a record that is later cut before the delivery.
- **A first fix was not enough.** The finder's script still showed the bug, since a killed run had kept the violation and not which queues were drained early. `Circumstances` now has those.
- **Tests.** `an_early_drain_is_kept_with_the_loss_that_it_found`, `a_record_with_a_gap_shows_a_late_delivery_only_if_it_reaches_that_far` and `a_message_that_came_after_an_early_drain_is_not_lost_with_the_record`.
- **The bound remains.** A run that is killed before its judged prefix has the delivery lists the loss, as a run that `--fail-fast` stops there does.
