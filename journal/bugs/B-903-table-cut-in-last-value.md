# B-903 A table that was cut within its last number was taken as whole

Status: fixed.

An independent test with public reports and files found it. A read of 358 became a read of 35, which nobody wrote. The reader returned a row before it looked for the line's end.

A last row now counts only if something closes its value: white space, a bracket, a quote or a further column. Otherwise the file is `incomplete`.

The test is `a_table_that_may_be_cut_within_its_last_value_is_incomplete`.

Cost: a whole table that ends in a number with no line end is `incomplete` too, since the two can't be told apart. Jepsen always writes the line end.
