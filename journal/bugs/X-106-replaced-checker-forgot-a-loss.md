# X-106 A replaced checker took a shown loss out of the live view

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** After an early drain had shown a loss, a checker was killed, and the status said "no violation so far" for the rest of the run.
- **Cause.** The checkers were told of the drain once.
- **Fix.** The leading controller tells each checker that fills a slot, for as long as the load lasts.
- **Test.** Only the tester's script shows it. It has no test in the repository.
