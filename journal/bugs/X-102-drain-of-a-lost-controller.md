# X-102 A lost controller's early drain was taken for load

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** The leader was killed 26 s into an early drain. The run passed with 59% of its enqueues.
- **Cause.** The length of a suspension was committed only when it ended, and the drain's own requests hid the silence.
- **Fix.** A suspension is in the record before any driver hears of it, and lasts until some controller logs its end. See [the account of the load's time](../account-of-time.md).
- **Test.** `a_new_controller_makes_up_for_its_predecessors_suspension_and_repeats_its_reads`, and the golden script `incidents/suspensions.txt`.
- **Cost.** One commit to the record before each suspension.
