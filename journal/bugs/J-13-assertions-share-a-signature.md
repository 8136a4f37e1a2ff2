# J-13 A known assertion excused another that differed only in numbers or operators

Status: fixed.

A review of the journal found it. A crash's signature has only the words of its message, so `size(a) > 0` and `size(a) > 1` were one failure to `--allow-known`.

The asserted expression is source code, and is the same in every run. It is part of the signature as it is written, in the assertions of Rust, glibc, musl and Redis. Line numbers and formatted values are still left out.

The test is `assertions_differ_by_their_operators_and_numbers_and_not_by_their_lines`. It was not run without the fix.

The report's other half can't be fixed: a silent crash within 2 s of a known panic that the store survived [looks the same from outside](D-210-survived-panic-names-a-crash.md) as a slow exit for that panic.

Cost: an assertion with a number or an operator has a new signature, which `known_failures` must list.
