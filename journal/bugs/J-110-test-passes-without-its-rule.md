# J-110 No whole run tested that a fault must overlap a request

Status: fixed.

A review of a replaced test found it. `as_root_a_fault_that_no_request_met_does_not_count` freezes the drivers, which makes the nemesis wait, so its fault usually meets the load.

`as_root_a_fault_between_two_requests_does_not_count_and_is_repeated` has four cuts of 20 ms under two requests a second, and requires an attempt that was repeated because no request overlapped it. Only that rule gives such an attempt.
The older test stays, for the freeze.
