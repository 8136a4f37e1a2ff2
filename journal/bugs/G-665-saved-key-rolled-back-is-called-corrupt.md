# G-665 A saved key that goes back to an earlier value is called corrupt

Status: fixed.

An independent test of upgrades found it. A release that took its saved keys back to earlier values got `corrupt-value` and `writes.lost = 0`, so a known corrupt value hid the losses under `--allow-known`.

The driver records each wrong answer for a saved key as text, and only `nothing` was called a loss. It now marks an answer that is a whole payload, which is a `lost-write`. A value that comes back after a later one is a `stale-read`.

The test is `an_earlier_payload_in_place_of_the_saved_one_is_a_loss_and_a_damaged_one_is_not`. A payload is recognised by the present plan's `value_size`, so one of another size is still called corrupt.
