# O-5 A file that took over three minutes to fetch from a bucket could never be fetched

Status: fixed.

A night's certificates are about 4 GB, and the agent reads them no faster than the user does. The S3 client allowed 30 s for a whole response, and resumed it at most 10 times and only within 180 s. Each new try began at the first byte.

Reads now use a client with no limit on a response's time. The agent limits silence to 10 s, and resumes a broken response from its offset for as long as each brings something.

Test: `a_download_is_resumed_for_as_long_as_it_makes_progress` in `e2e/tests/fleet/buckets.rs`, against moto. It shows the limit on resumptions, since the one on time would take over three minutes to show.
