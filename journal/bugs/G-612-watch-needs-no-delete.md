# G-612 A `watch` run passes although a kind of update or watch never worked

Status: fixed.

An independent test of the group models found it. A store refused all 474 deletes and updates of several keys, so deleted keys and `partial-revision` were never tested, and the run passed. So did a store in which no watch from now delivered an event, and one in which no watch of part of a group did.

`update` is one kind for `min_success`, half of the updates are single puts, and a retry is a single put. The checker counts neither deletes nor revisions of several events. The overdue watches and the final replays cover the whole group from an old revision, and they alone meet the minimum for watches.

Deletes, updates of several keys, an event of a watch from now and an event of a watch of part of a group are now [obligations](../obligations.md), owed after each heal. A failed update of several keys is retried as one.

Test: `as_root_a_watch_store_must_take_a_delete`, and `an_answer_that_shows_nothing_meets_no_class` for the two sorts of watch.
