# R-124 Every exchange of retired queues carried a page of old ones

Status: fixed.

- **Found by** a review. Its effect on the pace of faults was not measured.
- **Cause.** For the sake of a new driver, each driver's reply had up to 1,024 old retirements. So once any FIFO queue had retired, the controller made two full exchanges in each round of the load's loop, before it polled the nemesis.
- **Fix.** The controller asks for those pages only after the drivers that answer have changed, and until it has had the last (`controller/src/retirements.rs`).
- **Tests.** `old_retirements_are_asked_for_only_after_a_driver_has_come_or_missed_an_exchange` in `controller`, and `a_new_driver_learns_every_retirement_from_replies_of_a_bounded_size` in `driver`.
