# B-403 With `start_from`, the values of late answers were not checked

Status: fixed.

Independent tests of the operators' tools and of the clients found it (also B-501). A late answer to a final read held bytes that nobody wrote, and the run passed. The wrapper that moves a run's keys past the saved ones
did not forward `report_late_values_to`, whose default did nothing. Nor did it forward `close_consumers`.

That method is gone: a late answer's values now come [with its outcome](B-103-late-failed-is-dropped.md), and the driver supplies the key. Forwarding it would have reported the store's key, and not the run's.
The wrapper implements every method, and `clippy::missing_trait_methods` fails the lint if one is left out, which is the test.

Cost: none.
