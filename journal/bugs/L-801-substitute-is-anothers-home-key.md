# L-801 A spent FIFO queue's load went to another driver's home key

Status: fixed. No release had it.

- **How it showed.** Drivers panicked with "k202 is a home key of another driver", and a correct store was `invalid`.
- **Cause.** The fix of [G-401](G-401-unknown-dequeue-with-no-spare-queue.md) chose substitutes among all the plan's queues.
- **Fix.** A driver chooses only among the queues that it may use.
- **Test.** `no_substitute_is_a_home_key_of_another_driver`.
