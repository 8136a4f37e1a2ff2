# A run lost its machines if both controllers went silent in their first 2.5 s

Status: fixed.

Seen as a rare failure of `as_root_wiping_both_controllers_at_once_is_no_pass_and_every_key_is_decided`: the recorders were gone when the command came to seal the record, so the run was `incomplete` with no key decided.
A freeze of over 20 s at that moment would have ended the run too.

Cause: a claim lasts 20 s until a controller's agent lengthens it to 115 s. The agent looked for its controller every 2.5 s, and a run is under load sooner than that. In the failed test both machines were lost within 2 s of the first timestamp.

Fix: the agent also renews when the controllers' registrations change. It shortens the claim again only when no controller is registered on any machine, which closes the same window after a failover.

Test: `a_claim_outlasts_a_freeze_that_begins_just_after_the_controller_has_registered`.
