# M-700 One slow node kept the final reads going for minutes

Status: fixed.

- **Found by** the nightly plan on 25 one-core machines, one of which answered in about the plan's timeout of 150 ms. After two minutes the final reads were making 6,000 requests a second, and the run was cancelled.
- **Cause.** Each timeout halved that node's window, down to two reads, and the answers that came a little later were thrown away. The timeout is short only for the load's sake.
- **Fix.** In the final reads and drains of registers, lists and queues, a request may take a thirtieth of `tester.final_reads_timeout`, up to 1 s. Group models still use the plan's timeout.
- **Test.** `a_node_that_is_slower_than_the_loads_timeout_gets_its_final_reads`.
