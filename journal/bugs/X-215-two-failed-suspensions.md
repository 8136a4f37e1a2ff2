# X-215 Two suspensions that failed ended all later ones

Status: fixed.

- **Found by** an independent tester. A review had suspected it as R-104.
- **How it showed.** A driver was lost in each of two idle stretches. No settled reads followed, and a diverged replica passed.
- **Cause.** Idle stretches, settled reads and early drains shared one count of failures, which was never reset.
- **Fix.** Only failures in a row count, and idle stretches have their own count. After three, that stretch is left out, and reads wait until they have taken under a tenth of the time.
- **Test.** `a_suspect_gets_settled_reads_after_idle_stretches_that_were_long_and_were_given_up`.
- **Cost.** An idle stretch that is given up is made again, and lengthens the run.
