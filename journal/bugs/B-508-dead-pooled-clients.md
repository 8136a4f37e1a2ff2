# B-508 The libraries' dead connections were charged to the store's recovery

Status: fixed.

An independent test of the clients found it. A pause left about 200 idle clients in a library's pool. After a later kill each request took one more dead client,
and a store that was back in 0.2 s "took 1.7s to recover".

Both libraries now close a node's idle clients once two in a row have failed within half of the timeout, much as the driver does for a built-in adapter. We rejected two other rules without trying them. Closing them at any error would
lose the connections through which a node that is cut off still serves reads. Closing them at a reset needs to see the socket, which a client written in C hides.

Tests: `test_a_pool_of_dead_clients_costs_two_requests_and_timeouts_close_no_other_client`, and its twin in Go.

Cost: a node that refuses two requests in a row gets new connections afterwards.
