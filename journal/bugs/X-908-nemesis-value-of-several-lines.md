# X-908 A `history.txt` was refused if the nemesis's value had several lines

Status: fixed.

An independent tester found it in Jepsen's source, which prints an exception so. The table's reader wanted a whole value on each row, although nothing reads the nemesis's.

Fix: if that value does not parse on its line, the lines up to the next row of a client or the nemesis are skipped.

Test: `the_nemesiss_value_may_have_several_lines`.
