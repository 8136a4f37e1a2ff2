# X-105 The drain recorded acknowledged messages as unknown, so their loss passed

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** An at-least-once queue that delivers after 0.5 s and drops bursts lost about 150 of the drain's fillers, each of which it had acknowledged at once. The run passed.
- **Cause.** A correct store may hold back its last messages for good, and the last messages are fillers. To spare such a store, the driver recorded every filler's success as `unknown`.
- **Fix.** A filler is an ordinary enqueue. If one is still missing once the markers have arrived, its queue gets a second round of markers, so every filler is followed by markers that were delivered, as the load's messages are.
  The fillers of that last round are recorded as `ok` with the reply `Unowed`, which the checker and the verifier each exempt from delivery.
- **Tests.** `a_lost_filler_is_a_violation`, and `fillers_that_are_held_back_for_good_are_recorded_as_acknowledged_and_are_not_lost`.
- **Cost.** One more round of markers for a queue that is slow or holds messages back. The record has a new kind of outcome, and an export a new field, `unowed`, which earlier builds don't know.

| Option | Assessment |
| --- | --- |
| Owe only the fillers that precede the first markers | Leaves the others as `unknown`, and most losses were among those |
| Record the outcome once the filler has arrived | The operation stays open for seconds, and no reader can pass its start |
| One time in the run's facts, after which nothing is owed | Fifteen readers would need it, and Jepsen's format has no times |
| **Mark the operation itself** | Chosen. Each reader decides from the operation alone |
