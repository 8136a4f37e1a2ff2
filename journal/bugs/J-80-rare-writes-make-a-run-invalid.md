# J-80 A plan whose mix seldom gave a write was `invalid` on a healthy store

Status: fixed.

- **Found by** a review of the known limits.
- **How it showed.** With one write in 10,000 at 100 op/s, and kills, the reference store got "no write succeeded until the load was paused, twice in a row". As few reads, or requests to followers, passed.
- **Cause.** The nemesis waits for a write after each fault, and the load sent none for minutes.
- **Fix.** A driver that has drawn no write, or no read, for 1 s and in 32 draws sends one regardless.
- **Test.** `a_kind_of_operation_that_the_mix_almost_never_gives_is_still_sent`, which failed before the fix.
- **Cost.** Such a plan gets about one more of that kind a second from each driver.
