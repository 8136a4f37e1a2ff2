# R-108 A key whose wait a suspension had ended could be forgotten with its driver

Status: fixed.

- **Found by** a review.
- **How it showed.** It was not seen in a run. The checkers list a lost driver's failed writes from the record, so it needs over 1,024 later ones.
- **Cause.** Only the writes that were still awaited came first in that list, and a suspension releases every wait.
- **Fix.** A write whose wait was released during a suspension counts as awaited.
- **Test.** `a_write_whose_wait_a_suspension_ended_is_still_awaited`.
