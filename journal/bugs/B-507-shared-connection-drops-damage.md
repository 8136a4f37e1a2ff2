# B-507 An unreadable frame on a shared connection was dropped

Status: fixed.

An independent test of the clients found it. With `multiplex = true`, the store answered one read twice, the second time with garbage, and the run passed. The connection's error went only to the requests
that were waiting, and none was.

The connection now reports it to the driver. A connection of one client had the same hole: bytes that arrived while it was idle only closed it. It reports them too.

Test: `the_reference_stores_bytes_are_reported_although_no_request_is_waiting` in `adapters`.

Cost: none.
