# B-313 Refused reads extended `converges_within`

Status: fixed.

- **Found by** an independent test of the models.
- **How it showed.** A store that needed 6 s to converge passed a promise of 3 s, 3 times of 3, if it also refused a tenth of its requests.
- **Cause.** A driver guessed at restarts from its own requests. It took each failed settled read for one, and began the wait again. It also missed a real restart during the wait ([B-303](B-303-restart-during-converges-within.md)), and could wait for ever ([B-306](B-306-refused-final-reads.md)).
- **Fix.** During the final reads of `eventual` and `ttl`, the controller keeps asking the nemesis for its count of starts and exits, and passes it to the drivers. The time runs once, and again only if that count changes. The first settled read, and the first after any failure, waits for a report that was asked for afterwards.
- **Limit.** A node that exits and serves again between two reports, after the wait and without failing any read, may still get a settled read too soon.
- **Tests.** Those of `driver/src/settling.rs`, and `as_root_a_refusal_does_not_begin_the_time_to_converge_again` in `e2e/tests/cheats/final_reads.rs`.
- **Cost.** A refused settled read holds up its driver for two reports, which are at least 25 ms apart. A new nemesis begins the time again. A further batch of keys does not.
