# R-3 A large witness kills every controller, and the violation is lost

Status: fixed. Also reported as F-5.

One read returned a value of zeroes: 1 MiB on one machine, or 128 KiB on a fleet. The checker confirmed the violation. Each controller in turn then
exited with "request is too large", and the run ended `incomplete` with no violation.

The controller put the whole first violation in the coordination store for the live view, and any error there ended it.

No witness passes through a controller's poll now. A checker commits its own violations, within fixed limits, and leaves out a witness of over 16 KiB.
The result gets the whole witness from the checker's file, as before. The other texts that a store can make long, which are problems, events and the
status, are cut to 16 KiB each and bounded in total. A failure to publish the periodic status is logged, and does not end the controller.

The tests are `cheats witnesses::as_root_a_witness_with_a_mebibyte_of_zeroes_ends_no_role`, and those of `live-check/src/confirmed.rs`.
