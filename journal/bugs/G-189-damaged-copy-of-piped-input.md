# G-189 A flipped bit in the temporary copy of a piped history was a violation

Status: fixed.

An independent test of the fix of [G-125](G-125-damaged-spill-file-is-a-violation.md) found it. `check` hashes what it writes there, and the file again after the check. If they differ it gives an error and no verdict.

Test: `a_changed_byte_in_the_temporary_file_is_noticed`, which needs the new type. The cost is one more read of such a history.
