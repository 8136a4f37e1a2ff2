# V-17 A crash's lead never matched its replay

Status: fixed.

A review of the design suspected it, and an independent test of hunts reproduced it. The lead was `crash/sigabrt`, and its replay `crash/sigabrt/8808eb3c`.

A run at speed turned its failures into leads before their logs were read, and then had no failure to read logs for. It keeps them until the logs are attached, and groups the leads again.

The first attempt passed its test and not the real run: the controller gathers logs only for a result with store failures.

Test: `a_crash_has_the_same_signature_as_a_lead_and_is_never_known_if_its_log_is_unread`, in `verdict/tests/golden`.
