# E-4 The Garage example read one page of a listing

Status: fixed.

A review of what we assume of other systems found it, and showed it against a mock. S3 may end a page anywhere, and the missing names would have been a lost write.

The client now follows the continuation token.

Test: `test_garage_reads_every_page_of_a_listing`.

Cost: none.
