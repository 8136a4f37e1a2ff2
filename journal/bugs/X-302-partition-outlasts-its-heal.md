# X-302 A simulated partition outlasted its heal

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** After a partition of 14 s, a correct store that kept its connection "took 11.4s to recover". After one of 60 s it got `no-recovery`.
- **Cause.** TCP's back-off ran on, since a heal delivered nothing. The manual promises that it redelivers each connection's last segments, and the real relay does.
- **Fix.** The links keep the last dropped segment of each kind for each end, and send it when its cut or loss ends.
- **Test.** `a_cut_ends_with_its_heal_and_not_with_the_next_retransmission`. It replaces a test that asserted the back-off, and is as exact.
