# B-106 A later kill withdrew a corrupt delivery

Status: fixed.

An independent test of the promises found it. An at-least-once queue delivered a value that nobody wrote, the host killed a node 6 s later, and the run was `invalid`.

A lost message shows only at the drain, so its witness has no time. The rule applied that to every witness of the model. It applies only to losses.

Test: `only_the_loss_of_a_message_that_may_be_redelivered_has_no_time`, in `verdict`.
