# G-602 A lock store whose release ends no lease passed

Status: fixed.

An independent test of the group models found it, with no fault. One store answered `done` to a release and left the lease running. Another freed the lock, and compared a token only with the last one granted. Both passed after 100 to 200 releases.

The checker rejects such a history, but the load never made one: it used an old token only once the lock had been granted again.

Now 30% of the holders whose release is `done` wait out the clock skew, and then write, renew or release with that token. That costs 0.3 calls for each grant.
A count of such refusals is not required for a pass, since the folders of earlier versions have none, and a short run may have none by chance.

Test: `as_root_a_released_token_is_used_before_the_next_grant`.
