# R-106 A suspension lost each group whose final read was under way

Status: fixed.

- **Found by** a review.
- **How it showed.** Six idle stretches took a lagging `watch` store's compactions from 34 to 19, since the lost groups' updates stayed undelivered.
- **Cause.** The group was taken from the queue, and the end of the phase returned before it was put back.
- **Fix.** It is put back whenever its read did not finish.
- **Test.** `a_group_whose_final_read_a_suspension_ended_is_read_when_the_load_resumes`.
