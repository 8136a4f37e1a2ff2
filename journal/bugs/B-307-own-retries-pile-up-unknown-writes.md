# B-307 Retries added unknown writes to an own model's key, until a correct store was `unknown`

Status: fixed.

- **Found by** an independent test of the models.
- **How it showed.** After one pause of 10 s, keys of a correct list had up to 13 unknown writes. Nine were undecided, and the run took 312 s.
- **Cause.** A key retires at four unknown writes, but the retries of its last write went on.
- **Fix.** A retry reads first, and writes only if the read succeeded. The same run passes in 15 s, with at most 5 on a key.
- **Test.** `retries_add_no_unknown_writes_to_a_key_during_an_outage`.
- **Cost.** One more read for each retry. A store that answers reads while its writes time out still gets each retry, since only a write can show that it takes them again.
