# B-805 Reading Porcupine's appends ignores `--memory`: a file of 2.8 MB takes 3.5 GB

Status: fixed.

An independent test of the guards found it. A Porcupine key-value file of 2.8 MB took over 3.5 GB before it was killed. It ignores `--memory` and `--key-memory`. Each append copies the whole string twice.

What it takes: 20,000 appends to one key, and a get.

Each append became a `cas` that held the string before it and the string after it. A string of over 256 bytes that no get returned and no put wrote is now a number (`history/src/foreign/decoders/strings/names.rs`). Equal strings get the same number, and no number equals a string.

The tests are `the_operations_of_many_appends_take_no_more_room_than_their_file`, and `long_strings_are_judged_as_short_ones_are`, which compares 3,000 random files with brute force. An explanation may now name such a number, and a note says so. Comparing the prefixes still takes time in proportion to the appends times the string's length.
