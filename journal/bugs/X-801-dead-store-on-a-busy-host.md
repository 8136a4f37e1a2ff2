# X-801 A dead store was never blamed on a busy host

Status: fixed.

- **Found by** an independent tester, who took 55% of each core from the test suite. At least 18 tests that expect a store failure were `invalid`.
- **Cause.** A shortage of CPU time withdrew every missed limit and failed check near it, however long the store had been down.
- **Fix.** Limits [run slowly in starved time](../starved-time.md), by one function that the verdict, the nemesis, the drivers and the controller share. Starvation withdraws nothing.
- **Tests.** The golden `availability/starvation.txt` and `checks/starvation.txt`, and `a_starved_wait_lasts_for_a_whole_slow_limit_even_if_the_news_is_late`.
- **Cost.** A miss takes 2.4 times its limit at a share of 84%, and 8 times at 25%. On a calm host the nemesis may wait up to 0.5 s longer, until it knows that the host was calm.
