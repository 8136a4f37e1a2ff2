# L-401 The drain never began once a run had used 1.9 million queues

Status: fixed. The volume review called it N-2.

- **How it showed.** "malformed message … are both ends the same build?", and a correct store was `invalid`.
- **Cause.** The checkers' reply and the driver's request each listed every queue, and a message has at most 16 MiB.
- **Fix.** The controller asks for the queues a page at a time, and divides each page among the drivers (`controller/src/drain.rs`).
- **Test.** `the_pages_have_every_queue_once_and_no_message_lists_too_many`.
