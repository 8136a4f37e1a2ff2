# B-311 With 50 ms of clock skew, a correct bank was `unknown`

Status: fixed.

- **Found by** an independent test of the models.
- **How it showed.** At 2,000 op/s with no fault, hot keys reached the checker's time limit or 1 GiB.
- **Cause.** A key retired at 12 writes in flight. To the checker, writes that end within the skew are concurrent too.
- **Fix.** A write of a bank or a counter counts as pending until it precedes a new call. The finder's run passes in 7 s.
- **Test.** `a_counter_retires_once_too_many_of_its_writes_overlap_within_the_skew`.
- **Cost.** Under a wide skew, hot keys retire sooner: that run had 173 keys.
