# L-5 A queue that mostly answered "empty" took minutes to drain, with no sign of how far it had come

Status: fixed.

A queue that answered "empty" nine times in ten was still draining after 300 s. Each sweep ended after a few messages, and the drain then paused for up to a second and enqueued fillers behind the backlog.

Once a queue has answered "empty" too early, each new message now renews the 24 such answers that the sweep needs. The drain neither pauses nor sends fillers while the load's messages are arriving, and the progress display counts them.
So its time is bounded by the backlog and the store's speed, and each step still gives up after `final_reads_timeout` without a new message.

The test is `a_backlog_that_answers_empty_nine_times_in_ten_is_drained_without_pauses`.
