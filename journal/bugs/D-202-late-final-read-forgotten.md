# D-202 A final read that succeeded only after the limit passed if its driver was lost

Status: fixed.

A key refused its final read for 7 s, with `ready.heal` at 4 s. That run is `invalid`, but it passed when the drivers were killed after 5 s. [D-113's fix](D-113-late-final-read-passes.md) kept the longest wait only in each driver's memory,
and the controller left out a driver that did not answer its last poll.

After the load, a driver now commits its longest wait to the coordination store each time that it has grown by a sixteenth of the limit (`driver/src/late_answers.rs`). Its replacement adds that to its own longest wait
for the same kind of request, and the controller reads it for a driver that does not answer. The time with no driver does not count, since the store may have served then.

The tests are `as_root_a_late_final_read_is_no_pass_although_its_driver_is_lost` and `a_replacement_continues_the_wait_of_its_predecessor`.

Cost: up to 16 writes to the coordination store for each driver whose final reads keep failing. Two waits for different keys are added up if a driver is lost between them, which can make a run `invalid`.
