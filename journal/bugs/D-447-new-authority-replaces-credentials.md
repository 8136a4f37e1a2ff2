# D-447 `fleet certs` replaced the operator's and the agents' credentials if the authority had been moved away

Status: fixed.

A tester of the tools found it. The command tells the operator to keep `authority` private. Once that folder was elsewhere, adding a team made a new authority, and overwrote `operator` and `agent` with credentials that the fleet refuses.
The command now refuses to make an authority beside those folders. The test is `no_new_authority_is_made_beside_the_credentials_of_one_that_was_moved_away` in `cli`.
