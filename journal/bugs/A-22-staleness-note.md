# A-22 A pass that allowed stale reads said that only 521 µs of staleness could go unseen

Status: fixed.

A replica that was 15 s behind is legal in `weak-reads`. The note on the clocks' blind window was printed for every model, and read as a bound on staleness.
A model that allows stale reads now replaces that note. `weak-reads` gives the staleness that its history shows, and the transaction levels without real time say that none was checked.

Test: `a_pass_says_how_stale_its_reads_were`.
