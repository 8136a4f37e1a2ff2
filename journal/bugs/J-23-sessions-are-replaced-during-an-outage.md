# J-23 Few `weak-reads` sessions lasted through an outage

Status: fixed.

- **Found by** a review of [D-550](D-550-session-ended-in-an-outage.md), whose store still passed on 1 seed of 10.
- **Cause.** One step in 50 began a new session, also during an outage, where steps fail quickly. After 9,500 failed requests, none of 16 sessions was from before the outage. A new session may see anything.
- **Fix.** A session whose last read failed is replaced only once a new one has read the probe key. It can't simply stay, or every worker would end up at a node that no longer leads.
- **Test.** `no_weak_reads_session_is_replaced_during_a_long_outage`, which failed before the fix with 0 of 16. We did not run D-550's ten seeds again.
- **Cost.** One more read in 50 steps of a failing session. A wrong answer that goes to a session which has not seen the key is legal, and stays so.
