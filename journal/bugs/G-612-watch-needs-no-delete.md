# G-612 A `watch` run passes although a kind of update or watch never worked

Status: open.

An independent test of the group models found it. A store refused all 474 deletes and updates of several keys, so deleted keys and `partial-revision` were never tested, and the run passed. So did a store in which no watch from now delivered an event, and one in which no watch of part of a group did.

`update` is one kind for `min_success`, half of the updates are single puts, and a retry is a single put. The checker counts neither deletes nor revisions of several events. The overdue watches and the final replays cover the whole group from an old revision, and they alone meet the minimum for watches. No fix has been tried.

Test: `tests/known-bugs/run G-612` is expected to fail. It covers the updates only.
