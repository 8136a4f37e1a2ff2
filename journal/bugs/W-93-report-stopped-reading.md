# W-93 The report stopped reading after 500 million operations

Status: fixed. The other half of W-93, a lost write that is called a stale read, is not.

- **Found by** a review. A night has 860 million operations.
- **Cause.** The search for a key's requests around its witness had a limit, to keep the report under a minute. A later witness got no requests, and so no ranking of the faults that touched them.
- **Fix.** The limit is gone. Reading still ends 10 s after the last witness.
- **Test.** None, since it would need a record of 500 million operations.
- **Cost.** The report of a violation at the very end of a night reads 1.7 times as much as before.
