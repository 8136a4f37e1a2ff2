# X-956 A simulated `sendfile` copied at the call

Status: fixed.

- **Found by** a review.
- **How it showed.** After `sendfile` and then `pwrite`, Linux delivers the new bytes, and the simulation gave the old. That hides the bug of a log that is rewritten while a reply is queued.
- **Cause.** Linux queues the file's pages, and the simulator queued a copy.
- **Fix.** A TCP connection notes which bytes are a file's, and its reader gets their present contents (`net/sent_pages.rs`). A truncation detaches them, as in Linux. To a pipe or a Unix socket it still copies.
- **Test.** `sent_pages_unlinked_files_waiting_calls_permissions_and_coarse_clocks`, which runs on Linux too.
