# G-125 A flipped bit in a checker's temporary file was a violation

Status: fixed.

An independent test of the core found it. A checker keeps retired key groups on disk with no checksum, and the verifier is given the same operations. So a correct store with an intact record was blamed.

Each piece has a CRC-32, and a checker that reads a damaged one fails, so the record is checked again. The finder's run then passed. The file to which `check` spills had the same gap, and has the same fix.

Tests: `no_flipped_bit_is_loaded` and `an_item_that_changed_on_disk_is_not_loaded`, which both failed before the fix. The checksums' cost was not timed alone.
