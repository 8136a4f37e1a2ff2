# X-101 A queue that dropped an unacknowledged message passed

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** An at-least-once queue deleted every second message whose delivery had expired. The drain waited its whole limit for one of each queue's two canaries, and the run passed with no note.
- **Cause.** One redelivery was enough for the drain to go on, so that a store which loses messages still gets its violation. Nothing recorded that the other had not come. Nor could the checker see it, since the canary's first delivery is in the record.
- **Fix.** The drain waits for every delivery that it left unacknowledged, a filler's too. If one does not come back, the last drain logs `NotRedelivered` and goes on. That event rules out a pass in the verdict and in `faultline-verify`, and any lost message is still a violation.
- **Why not a violation.** The model asks for one delivery of each message, and the history has that.
- **Tests.** `a_canary_that_never_comes_back_is_logged_and_the_drain_goes_on`, and the golden case "A queue that drops an unacknowledged message does not pass".
