# X-108 The live view announced a failure that the result withdrew

Status: fixed for violations and missed limits.

- **Found by** an independent tester. The host killed a node, the store then answered wrongly, and the command printed "violation: ..." although the result had none.
- **Cause.** The status counted what the checkers had confirmed, and the misses before attribution.
- **Fix.** The controller already looks for excuses before it shows a violation. If each has one, the status counts none, and says that the run can't pass. The last status takes its count from the result. Misses go through the verdict's own attribution.
- **Test.** `a_status_counts_no_violation_that_has_an_excuse`, and every golden case, which compares the live misses with those that stand.
- **Still open.** The nemesis counts crashes without the hosts' problems, so a crash on a full disk is announced and then withdrawn.
