# D-503 The witness of a bad read was not minimal if its writer was illegal alone

Status: fixed.

The transaction checker's differential test found it, when it was run with 100,000 cases and not 10,000. The witness of an aborted or intermediate read holds the reader and the writer. If the writer's own reads
were illegal too, the reader was needless, and the verifier's test of minimality objected to the witness of a true violation.

Minimising dropped the writer from its list of members, since the reader shows the anomaly without it. The report then put the writer back, and the writer alone was never tried.
Each step now goes on from the witness that it reports, and never returns to one that it has tried.

The test is `a_writer_that_is_illegal_alone_is_the_whole_witness`. The differential test passes with 200,000 cases at each level. The fix has no cost.

A tester of the fix found the same symptom by another path, in 34 of 221,000 random histories. Two lists that disagree only in a reader's own append are an `incompatible-order` to the verifier, and the checker saw them only as part of a cycle.
Minimising now compares whole lists too. The test is `two_lists_that_disagree_in_a_readers_own_append_are_the_whole_witness`.
